# 440. A slow ledger loaded nothing while two stations of six were down

## How it showed
A tester who attacked the fix of bug 426 found it, on real processes. At 3.2 s a sync nothing was picked up in 100 s. Before that fix, the first pick came after 42 s.

## Cause
A loading that has been held for over 3 s first reads its robot's drain. It did so by settling that state, which takes five stations of six, and a commit takes only four.

## Fix
It only reads, from so many stations that they share three with any quorum that has saved a drain, since two may have lost their disks. On up to six stations, that is as many as a commit takes.

## Test
`test_so_does_one_of_whose_six_stations_two_are_down` in `tests/runtime/test_held_loadings.py`, which was seen to fail without the fix. The test after it checks the overlap.

## Cost
None. On a larger site such a loading still needs just over half of the stations, since fewer could miss a drain.

## What was tried and failed
Nothing.
