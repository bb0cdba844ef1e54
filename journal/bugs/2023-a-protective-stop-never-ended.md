# 2023. A protective stop that was reported as AUTOACK never ended

## How it showed
On real processes, a pallet was put in a carrier's way on an open floor, and the vehicle said `eStop: AUTOACK`. It got no cancel or order in 150 s. With `fieldViolation` alone it was led round in 40 s.

## Cause
Every `eStop` counted as a person's, which the driver waits out. But VDA 5050 2.x defines AUTOACK as a stop by a bumper or a protective field, and version 3 has only `fieldViolation` for that.

## Fix
Both are one `State.has_a_protective_stop`, in which the vehicle still takes orders. A person can push a vehicle in such a stop, so a move in it puts a drop in doubt, as one in an emergency stop does.

## Test
`test_a_vehicle_that_calls_its_protective_stop_an_emergency_stop_is_led_round` fails without the fix, and so does the case with `fieldViolation` of `test_a_push_in_a_protective_stop_counts`.

## Cost
Bug 1928 now also affects a fork that has moved on by the time it says that its field is clear.
