# 500. A station served before it had taken back the rows that it had set aside

## How it showed
A tester found it while attacking the fix of [412](412-a-fork-moves-to-new-stations.md). Three stations of six are written off behind a cut, and run on. A fourth gets a new disk there, and serves. It restarts with that disk as the cut heals.
A repeat of a delivered task then got 201 and a second pickup, and a robot lifted a cancelled parcel. A task that had got 503 behind the cut got 429 and 404, and then appeared. The last was new with that fix.

## Cause
Readiness did not look at the rows that were set aside, and the station took back one message's worth of them every 0.5 s.

## Fix
A station doesn't serve while it has rows of its own ledger set aside (`Readiness.serving`). A sequencer takes its own back 1,024 at a time, and looks every 50 ms.

## Test
The first two tests of `tests/ledger/test_set_aside_rows.py`, which were seen to fail without the fix.

## Cost
After a fork, that station serves a few commits later.

## What is left
A station can't know of rows that only others hold, as after another new disk. It serves until those come, so the same can happen then. That is part of [bug 6](06-stations-written-off-behind-a-cut.md), and has a test that is expected to fail.
Two remedies were thought through and not built. Leaving out a row whose barcode has been refused would lose saved tasks, since a mere 404 counts as a refusal. Waiting for every station that may hold such rows would let one dead station stop a ledger after each write-off.
