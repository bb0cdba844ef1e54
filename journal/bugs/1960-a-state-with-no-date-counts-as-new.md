# 1960. A state with no date counted as new

## How it showed
The fix of [1921](1921-a-stalled-link-made-old-states-new.md) left it. On virtual time, a vehicle sent no `timestamp`, and its pick failed with the parcel aboard. Its sensor lagged by 2.5 s and its link by 2.9 s, and it was told to pick again. With timestamps it was not.
We expected a false `delivered` too, for a parcel that falls just before its chute. In six such stories, with stalls of 6 to 25 s, the task ended `unconfirmed` or `carrier_lost`. A longer stall does give one ([2005](2005-a-timeout-dated-a-state.md)).

## Cause
Nothing showed how long a state had been on its way, and `Polling._date` took it for new.

## Fix
A state is no newer than the one before, unless its timestamp has run on, or it shows a request or an order that was sent later. A lift that has ended without FINISHED waits 35 s for such a state, and is then in doubt.
VDA 5050 requires the timestamp, so the driver could have refused such a vehicle. But earlier versions work with one, and it would have got no work at all.

## Test
`test_nor_if_the_vehicle_dates_no_state` fails without the fix. `test_a_failed_pick_of_a_vehicle_with_no_clock_needs_an_echo` holds both outcomes.

## Cost
None with a clock, or with a vehicle that lists its instant actions. One with neither waits over 30 s before a drop, and its failed picks end `unconfirmed`.

## What was tried and failed
An order that goes nowhere can date a state of any vehicle. But the vehicle is busy while it has that order, so the wait for a reading at rest began anew each time, and no drop was ever made.
