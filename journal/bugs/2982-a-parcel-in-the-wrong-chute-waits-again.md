# 2982. A parcel that was dropped from the wrong position reads `waiting` again

This bug is open. The task's outcome is true, but one answer before it is not.

## How it showed
In the audit's story `drops-from-the-wrong-position`, a task had read `picked_up` for 55 s. A mirror then listed it as `waiting`, 0.1 s before it ended `unconfirmed`. Only an outcome may follow `picked_up` (C12 in audit/PROMISES.md).

## Cause
The robot reports such a parcel with `Evidence.MISTAKEN`, which otherwise means that its pick may have got another parcel. So `Row.needs_a_sensor` becomes true, and the row no longer reads `picked_up`.
The outcome is written a little later. A fault in between should make the wrong answer last longer, but that was not tried.

## What a fix needs
The row has to tell a doubt about the pick from one about a later drop, or keep a `picked_up` that it has once shown. Nothing has been tried.

## Test
`test_a_parcel_that_was_dropped_from_the_wrong_position_never_waits_again` in `tests/sim/test_filling_robots.py`.
