# 2982. A parcel that was dropped from the wrong position reads `waiting` again

The task's outcome was true, but one answer before it was not.

## How it showed
In the audit's story `drops-from-the-wrong-position`, a task had read `picked_up` for 55 s. A mirror then listed it as `waiting`, 0.1 s before it ended `unconfirmed`. Only an outcome may follow `picked_up` (C12 in audit/PROMISES.md).

## Cause
The robot reports such a parcel with `Evidence.MISTAKEN`, which otherwise means that its pick may have got another parcel. So `Row.needs_a_sensor` becomes true, and the row no longer reads `picked_up`.
The outcome is written a little later. A fault in between should make the wrong answer last longer, but that was not tried.

## Fix
A replica that is told of such a doubt while its row shows a pickup also writes `Evidence.SHOWN`, and the row goes on reading `picked_up` until it ends. A replica whose row has no pickup first asks a read quorum, as before.
This also covers a vehicle that reads another barcode only after its pick has been reported. The outcome is `unconfirmed` in both cases, as before.

A flag that only the robot sets for a wrong position was dropped on paper, since it would have left that second case.

## Test
`test_a_parcel_that_was_dropped_from_the_wrong_position_never_waits_again` in `tests/sim/test_filling_robots.py`.
