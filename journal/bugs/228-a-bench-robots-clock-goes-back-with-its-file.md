# 228. A bench robot's clock goes back with its deck file

## How it showed
It is what is left of [bug 179](179-an-old-deck-file-after-a-reject.md#on-a-bench). A parcel that a `bench` robot had rejected read `delivered` after a restart on an old file.

## Cause
A bench vehicle remembers only its file, and only the time bears that out. If the wall clock is set back with the file, or `eject_patience_s` is raised, the old file looks recent.

## Fix
That of [274](274-a-bench-robot-rejects-a-good-parcel.md): a bench robot rejects a parcel only once nothing can make it `delivered`, and reads no wall clock.

## Test
`test_a_clock_that_is_set_back_with_the_file_gives_no_false_outcome` in `tests/runtime/test_bench_vehicle.py` fails without the fix.

## Cost
See 274.

## What was tried and failed
See 274.

## Attempt to break it
A tester ran restarts, splits, short absences and old files on real sites, and no parcel was lost. The long wait held robots, though: see bugs 368 and 369. A clock that is set back was only thought through.
