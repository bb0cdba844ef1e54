# 246. A steady flood holds 429s up

## How it showed

A full station got 25 submissions a second, on a site where a commit took 42 ms. Of 200, 48 got 503 after 2 s in place of 429. With faster commits and a flood to match, a 429 took the time of up to 64 commits.

## Cause

Each refusal wrote its page anew, and a row is committed only when a quorum holds exactly its latest value. So a page was not committed until it was full.

## Fix

A page is written again only once its last write is committed, with all the digests that have come meanwhile.

## Test

`test_a_steady_flood_holds_no_429_up` in `tests/induct/test_bare_writes.py`.

## Cost

None. A refusal waits for at most two commits.

## What was tried and failed

Nothing.

## Attempt to break it
Floods of 404s were cut short by crashes of the station, with its disk kept or empty, on a wire that lost a tenth. In 25 seeds, every refusal that had been told was still on a page.
