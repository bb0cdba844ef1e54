# 72. One station of three missed a growth, and the other two came back with old plan files

## How it showed
A site grew from three hosts while one station was off, and its ledgers moved without it. The other two were restored with their old plan files. All three then agreed on the old generation, and a saved task read 404.

## Cause
That of [bug 10](10-two-old-disks-of-three.md): two of three could commit, and so could move a ledger.

## Fix
The same. A ledger leaves three replicas only once all three have installed the joint generation, so the one good disk knows of the move. No witness among the eject stations is needed.

## Test
`test_two_restored_stations_of_three_and_one_that_missed_the_growth_give_no_wrong_answer` in `tests/site_plan/test_grown_sites.py`, which was expected to fail. It now also checks that nothing is saved until the third is back.

## Cost
Growth from three hosts waits for all three, or until a dead one is written off.

## What was tried and failed
Nothing. A station that is written off counts as a lost disk, so two old disks on top of that are beyond the bound.

## Attempt to break it
It was attacked together with bug 10, with growth from three stations, but without old plan files. Nothing was found.
