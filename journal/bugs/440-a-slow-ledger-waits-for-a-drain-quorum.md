# 440. A slow ledger loads nothing while two stations of six are down (open)

## How it showed
A tester who attacked the fix of bug 426 found it, on real processes. At 3.2 s a sync nothing was picked up in 100 s. Before that fix, the first pick came after 42 s.

## Cause
A loading that has been held for over 3 s first reads its robot's drain from a quorum. That takes five stations of six, and a commit only four.

## Fix
None yet. The fix of 426 stays, since a drained robot that drives off is worse than a wait. A read that needs only enough stations to meet every drain's quorum is left to try.

## Test
`test_so_does_one_of_whose_six_stations_two_are_down` in `tests/runtime/test_held_loadings.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried.
