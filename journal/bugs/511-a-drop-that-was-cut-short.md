# 511. A drop that is cut short ends `unconfirmed` if the vehicle leaves `loads` out while it is empty

It is [open](../../docs/known-issues.md).

## How it showed
It is what is left of [506](506-a-drop-of-nothing-for-ever.md). The robot is killed after the parcel has left the deck, and before the action has finished. Before [448](448-a-starting-vehicle-passes-for-empty.md) that task read `delivered`.

## Cause
The action reads `FAILED`, and the state has no `loads`. A vehicle that is starting, with the parcel still aboard, may send the same.

## Fix
None yet. A vehicle that says `loads: []` doesn't have it.

## Test
`test_such_a_drop_counts_as_made_if_the_parcel_had_left_when_the_robot_was_killed` in `tests/runtime/test_vda5050.py` is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing was built. The drop could count as made once the vehicle has taken a new order for it and failed that too. That would give a false `delivered` for a vehicle that fails orders while it starts, which is worse.
