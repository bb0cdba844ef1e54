# 366. A bench robot with an empty disk stayed off if its first cell had been closed

## How it showed
The tester of the operator's tools found it, on real processes. The robot exited with 2.

## Cause
A remembered cell was pushed clear of a closed aisle, but `start` was refused.

## Fix
Once the plan has changed, `start` is pushed clear too.

## Test
`test_a_bench_robot_with_no_disk_starts_though_a_plan_has_closed_its_first_cell` in `tests/runtime/test_changes.py`, which was seen to fail without the fix. The tester's script passes too.
On the old code it fails only by a function's signature. So `test_and_it_delivers_a_parcel` starts a real robot in a closed aisle, and was seen to fail when `start` was refused again.

## Cost
On such a plan a mistyped `start` is no longer refused, since a plan doesn't tell a closed aisle from a shelf.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read it, and ran the first tester's script again. Nothing was found.
