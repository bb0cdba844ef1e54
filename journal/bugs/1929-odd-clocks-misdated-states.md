# 1929. Odd clocks misdated a vehicle's states

## How it showed
A tester tried the fix of [1921](1921-a-stalled-link-made-old-states-new.md) on real processes. After a vehicle's clock had stood still in a power-off, each wait for its sensor took 35 s, and two failed lifts put it out of service. That fix had caused it.
And a vehicle that stamps whole seconds still got a second pick after a stalled link.

## Cause
The date of a state was carried across a restart, and no echo corrected it. A state with the same timestamp as the last counted as new.

## Fix
A restart begins the dating anew, and a state is never older than a request that it echoes. Once a clock has been seen to run, equal timestamps mean equal dates.

## Test
The case with a restart of `test_a_clock_that_has_lost_time_delays_no_drop` and the case with whole seconds of `test_a_late_state_has_no_failed_pick_repeated` fail without the fix.

## Cost
A vehicle that lists no `stateRequest` still waits up to 32 s longer for its sensor, if its clock stops or loses time without a restart.
