# 1370. A planned stop of a robot in a pick ended its task `unconfirmed`

## How it showed
The tester of the hardware sent SIGTERM to a robot half a second into the pick of a VDA 5050 vehicle with no load sensor.

## Cause
An orderly restart must leave no doubt behind. The last will cancelled the pick, and since [1129](1129-a-failed-pick-had-moved-the-parcel.md) a cancelled pick is in doubt.

## Fix
SIGTERM waits for a pick that has been ordered, and no other is ordered after it. A kill in such a pick still ends `unconfirmed`, unless the belt sees the parcel.

## Test
`test_sigterm_lets_a_lift_finish_and_no_other_begin` in `tests/vehicles/test_brokers.py`, which was seen to fail without the wait.

## Cost
A stop takes up to `handling_s` and 5 s longer.

## What was tried and failed
Nothing failed.
