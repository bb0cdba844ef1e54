# 448. A vehicle that said nothing of its load as it restarted was taken to have dropped it

## How it showed
A tester suspected it from the code, and a test of the pilot showed it. A VDA 5050 vehicle with `load_sensor` restarts in a drop, and leaves `loads` out while it starts, as the standard allows.
The drop counted as done, so the task would read `delivered` with the parcel still aboard.

## Cause
Since [359](359-a-power-cycle-in-a-pick.md), that setting made a missing `loads` mean an empty deck everywhere.

## Fix
In a drop into a chute it shows nothing, and the vehicle is treated as one with no sensor. The drop is done once its action has finished, or the vehicle says `loads: []`.

## Test
`test_one_that_says_nothing_of_its_load_as_it_restarts_in_a_drop_has_not_dropped_it` in `tests/runtime/test_vda5050.py`, which was seen to fail without the fix.

## Cost
Such a vehicle that has forgotten its order visits a reject lane, and the task ends `unconfirmed`, even if the drop had finished.

## What was tried and failed
Nothing failed. In a pick the setting still has to be true of the vehicle. One that takes orders before it knows its load sends the same states as the virtual AGV, which is empty and must be told to pick again. [The guide](../../docs/vehicles.md) now says so.
