# 591. A finished lift was ordered again if the load sensor lagged

## How it showed
A tester found it with a VDA 5050 vehicle whose `loads` followed a finished action by 100 ms. Each pick and each drop was ordered twice. That vehicle refused the second, but another might lift a second parcel.

## Cause
A state with a finished action and the old `loads` counted as a lift that had moved nothing, and was answered at once.

## Fix
The pilot repeats a finished lift only if a state that came at least 3 s later still doesn't show it.

## Test
`test_a_finished_lift_is_ordered_again_only_once_the_load_sensor_has_had_time_to_show_it` in `tests/runtime/test_vda5050.py`.

## Cost
A lift that finishes and has really moved nothing is tried again 3 to 5 s later. No other lift waits.

## What was tried and failed
Nothing failed. Never repeating a finished lift would have taken such a vehicle out of service after one empty pick. A sensor that lags by over 3 s still gets a second order.
