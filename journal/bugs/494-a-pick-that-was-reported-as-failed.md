# 494. A pick that the vehicle had reported as failed was made, and then ordered again

## How it showed
A tester found it on real processes. The virtual AGV stalled while its robot ordered a pick, was killed, and restarted. It then reported the pick as `FAILED`, and made it all the same, beside the next parcel's.
The robot later ordered the first pick again: three picks for two parcels.

## Cause
vda-5050-lib runs an action whose cancel comes within a tick of its order, against the standard. The robot had taken the hold for unused as soon as the vehicle stood idle and empty, and never looked at that action again.

## Fix
The robot no longer takes a lift back at once. The pilot waits for a state that comes a second after the one that reported the lift as cancelled.
A restarted robot also waits for a second if its vehicle has yet to show the order. A pick that begins in that time counts, and its parcel is delivered.

If a loaded vehicle later lists a finished pick whose hold is unused, the robot forgets that hold and the lift under way, and goes to a reject lane. Both tasks end `unconfirmed`, and neither pick is ordered again.

No master control can prevent a second pick if a vehicle may begin a failed action at any later time, since that may be after the retry. So docs/hardware.md now says that a failed action must stay so.

## Test
`test_a_pick_that_begins_just_after_it_was_reported_as_cancelled_counts` in `tests/runtime/test_vda5050.py`, and the two after it. Each fails without its part of the fix.

## Cost
Up to about 2 s after a cancelled lift, or a robot's restart in one.

## What was tried and failed
Waiting only after the cancel was not enough. In the tester's script the vehicle first answered a `stateRequest` from before the order, and the robot had begun the next pick by the time of the cancel. Both tasks ended `unconfirmed`.
