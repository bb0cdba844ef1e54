# 248. The client drops a position too early, or keeps one that was old from the start

## How it showed

With a scripted station: a submission ended `Unknown`, a read got 404 after the task had been forgotten, and a repeat found the station down. The next repeat saved the task again. And where the station had pruned past a position that was under 30 s old, as a short `retention_s` allows, a first submission was refused as too old.

## Cause

The position was kept only while the barcode was in doubt, which a 404 ends. A first try used a position from up to 30 s before, and its 503 then fixed that position for every repeat.

## Fix

A position is kept until the station saves or refuses that submission. A first try that is called too old is sent again at once, with the position of that answer.

## Test

The last two in `tests/client/test_old_submissions.py`.

## Cost

One more round trip in that case.

## What was tried and failed

Nothing.
