# 2780. A task whose parcel never comes ends late on a busy belt

This bug is open.

## How it showed
The test of [1163](1163-a-parcel-that-never-comes-never-ends.md) had lost its limit of 90 s, and failed when that was put back. On real processes with one robot and a `give_up_s` of 60 s, such a task was still `claimed` after 200 s, and `skerry status` said that nothing was wrong.

## Cause
The fix of [1940](1940-a-parcel-is-late-before-its-task-is-saved.md) took away a guess from the times of saving. A parcel now counts as missing only once more than `queue` later ones have come by. Only then does `give_up_s` begin, and only then is the parcel named.

## Fix
There is none yet. The outcome is true, but it comes 17 loadings later. `skerry status` could name the parcel after a few, since a warning needs no proof.

## Test
`test_such_a_task_ends_within_90_s` in `tests/induct/test_fifo_belt.py`. Thirteen parcels have passed by then.

## Cost
The task holds one of the belt's places meanwhile, and a robot may claim it.

## Why it stays
A parcel that is put on late may stand behind as many later ones as the belt can hold, and the head's scanner sees the same until they have passed. Both earlier rules gave such a parcel up ([1533](1533-given-up-behind-a-slow-line.md), [1940](1940-a-parcel-is-late-before-its-task-is-saved.md)). Only a scanner along the belt can tell sooner.
