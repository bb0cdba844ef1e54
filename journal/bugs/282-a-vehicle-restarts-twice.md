# 282. A vehicle that restarted twice under its robot was told to pick again

## How it showed
With the pilot on explicit time, a vehicle without a sensor restarted while it stood, was ordered to pick, fell silent, and came back with no order's id. It got the order again, though it may have had the parcel.

## Cause
The mend of [235](235-a-vehicle-restarts-under-its-robot.md) sees a restart by the order's id that has gone. This vehicle had shown none since its first restart.

## Fix
A vehicle without a sensor that is unheard during a lift, and then shows no order's id, is taken to have restarted.

## Test
`test_nor_is_one_that_had_no_order_id_to_forget` in `tests/runtime/test_vda5050.py`. It fails without the fix.

## Cost
If only the order was lost, that task ends `unconfirmed` too.

## What was tried and failed
Nothing failed.

## Attempt to break it
A paused robot missed the silence ([299](299-a-paused-robot-repeats-a-pick.md)).
