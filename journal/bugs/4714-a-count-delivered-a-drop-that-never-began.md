# 4714. A chute's count delivered a parcel whose drop never began

## How it showed
It was found by the tester of transfers and stations. A slow dock link dropped out for 4 s, so the vehicle's hold lapsed. Something else then went down the chute, and the task read `delivered` while its parcel was aboard. 0.5.0 does the same.

## Cause
The rule of [4220](4220-a-stray-count-delivered-a-parcel-aboard.md) is that a count delivers nothing against the vehicle's word. But "not moved" was heeded only if it came later than a `Begun`.

## Fix
The order's state already says whether the last word was "not moved", and the rule now asks that. No times are compared.

## Test
`test_a_count_delivers_nothing_while_the_vehicles_last_word_is_that_the_parcel_has_not_moved`.

## Cost
If such a vehicle is called back, drops, and dies before any word of that arrives, its task ends `unconfirmed`.

## What is left
The tester of the last fixes showed two more ways, with real processes.

- **A stray count during the dropout itself still gives `delivered`.** The vehicle has said nothing yet, so it looks like one whose robot died in a sound drop. So does one that is stopped in its drop and unheard for 3 s, or one whose robot was killed 40 s before. The fix to try is to credit a count only after a `Begun`, or after the robot has had time to return.
- **After a stray count the carrier is never called back,** since a parcel that has passed allows no lift. Its task ends `unconfirmed`, and it still stood in the berth ten minutes later. Calling the unloading off would be wrong if the robot had dropped the parcel and come back with an old disk, so its load sensor has to be asked too.
