# 299. A paused robot told a vehicle that had restarted twice to pick again

## How it showed
In the story of [282](282-a-vehicle-restarts-twice.md), with the news of the lost connection and the next state read together, as a robot that was paused reads them.

## Cause
That mend noted the silence in `pursue`, which then never ran without a state.

## Fix
`on_lost` notes it too, if the last order was a lift and the vehicle is not known to have a sensor.

## Test
`test_nor_is_one_that_had_no_order_id_to_forget` in `tests/runtime/test_vda5050.py`. Its paused case fails without the fix.

## Cost
That of 282.

## What was tried and failed
Nothing failed.
