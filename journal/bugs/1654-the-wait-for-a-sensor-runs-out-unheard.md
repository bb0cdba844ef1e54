# 1654. The wait for a slow sensor ran out while the vehicle was unheard

## How it showed
The last tester repeated [1652](1652-a-slow-sensor-missed-a-late-fall.md), and cut the vehicle's link for 3.5 s as it arrived. The fallen parcel read `delivered`.

## Cause
A reading has an age, and silence is no new reading. The wait went by the robot's clock alone.

## Fix
The driver adds the age of the vehicle's last state to the sensor's lag. A state is as old as the last request that it echoes, or else counts as 2 s old when it comes. The driver asks for one once a carrier has stood for 3 s. The robot judges the age when it gets the pose, so a pause of its own doesn't end the wait either.

## Test
`tests/vehicles/test_stale_loads.py`, whose three cases with a fallen parcel fail without the fix, and `test_a_load_is_no_newer_than_the_last_state_that_showed_it`.

## Cost
A vehicle that echoes requests gets one more for each drop, and still waits 3 s. One that answers without an echo waits 5 s. One that ignores them waits for its own next report, which takes about 30 s. `trust_lifts` spares all that.

On virtual time, one vehicle took 32 s for two parcels. Those three kinds now take 32, 36 and 86 s. The other 25 habits of `tests/vehicles/habits.py` changed by at most 1 s.

## What was tried and failed
The time at which a state is received was considered. A stalled link can deliver an early state after the wait, as `test_nor_is_an_early_state_that_comes_late` does.
