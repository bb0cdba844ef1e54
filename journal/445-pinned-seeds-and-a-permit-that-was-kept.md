# 445. Pinning seeds again, and a permit that was never released

**The problem.** Changes to the auction, traffic and gossip shifted every simulated history. A test that then fails may only have lost the seed that reached its rare path, or its seed may have met a real bug. Only the first kind may get another seed.
`tests/fuzz` was run once, with each trial's seed and verdict logged. Two of its 126 tests failed, one of each kind.

## A stale seed

`a_repeat_that_asks_no_quorum` was not caught in its 300 seeds, which took 13 CPU minutes. Seed 246 catches it: one trial in about 340. The next shift will probably lose it again.
Five other searches still ended, after up to 35 seeds, and now start where they end. Five of the seven seeds that show bugs 664, 980 and 1060 no longer do. Their marks are not strict, and those bugs are not mended.

## A real bug: 1140

Seed 500000019, in the fixed sample of `test_chute_cases.py`, ended a parcel `chute_full` when one of its five chutes had been full for only 4 s of the 15 s that this site asks for.

My first guess was wrong: that the chute counted as gone, because a split had begun 36 s before. In fact another chute held the parcel's permit, and would not release it.

1. A recall makes the chute number its request anew, and put off sending it for 0.3 s. Its patience of 1.6 s begins at once.
2. The robot's next turn comes only 3 s later, which is the time of one unloading.
3. `Unloading._ask` withdraws the request. `_leave_unused` records nothing, since it has never been sent. Then `_ask` sends it.
4. The ledger grants it. `_on_granted` takes a withdrawn request to be released already, and numbers it anew.
5. The release of any later request would cover it, but the chute fills before one is sent.

No parcel is lost or goes down a wrong chute. The carrier can only wait at that one.

**The mend** is for `_on_granted` to call `_ask_anew`, which records the release. With it, the sample's 60 seeds pass and reach all their rare paths, and so does the story in `tests/eject/test_unloading.py`. The sample keeps its seeds.
