# 2005. A frozen clock or a timeout dated a state

## How it showed
On virtual time, a pick failed with its parcel aboard, the link stalled, and the vehicle was told to pick again. That took one of these: a clock that is frozen or is set back, a stall of 50 s, or a restart of the vehicle whose second state is late.
And a state that came 45 s late counted as the reading before a drop. If the next states were lost, a parcel that had fallen off read `delivered`.

## Cause
`Polling` took a state for new unless the clock had been seen to run, and no state for more than 32 s old. After a restart, a pick waited 3 s by the robot's clock, and then went by the state that it had.

## Fix
`Polling.made_at` is now only what is proven ([1960](1960-a-state-with-no-date-counts-as-new.md)), with no special case for a restart or a clock that goes back. Each order that the vehicle shows makes up for time that its clock has lost.
A timeout still lets a drop be ordered, or else a vehicle that can prove nothing would never unload. But that drop is in doubt unless a state that is newer than its order shows the load.

## Test
`test_a_failed_pick_is_not_repeated_on_a_state_that_may_be_old`, `test_a_pick_is_not_repeated_on_the_first_state_after_a_restart` and `test_a_state_that_is_a_minute_late_is_no_reading_before_a_drop` fail without the fix.

## Cost
None with a sound clock and link. A clock that jumps forward just as the link stalls still makes a state look new.
