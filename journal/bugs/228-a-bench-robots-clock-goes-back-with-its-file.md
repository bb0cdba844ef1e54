# 228. A bench robot's clock goes back with its deck file (open)

## How it showed
It is what is left of [bug 179](179-an-old-deck-file-after-a-reject.md#on-a-bench). A parcel that a `bench` robot had rejected read `delivered` after a restart on an old file.

## Cause
A bench vehicle remembers only its file, and only the time bears that out. If the wall clock is set back with the file, or `eject_patience_s` is raised, the old file looks recent.

## Fix
None. A file and a clock that go back together look like a plain restart.

## Test
The test that is marked with this number in `tests/runtime/test_bench_vehicle.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried in code. Distrusting every file would mend it, and would make [274](../../README.md#known-issues) the rule at every restart.
