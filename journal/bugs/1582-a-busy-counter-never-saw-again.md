# 1582. A busy chute's counter never saw again

## How it showed
The tester of the transfers kept a chute busy from its start. Its counter was the only sensor, and 53 of 53 sound parcels ended `unconfirmed`.

## Cause
Every doubt needs a way out. A counter can't tell in its first minute, and a parcel that it has not seen may be sliding for 10 s more, which hides the next. Only a pause ends that, and a busy chute had none.

## Fix
A chute rests for 12 s after a drop of which its sensor has lost track, unless the vehicle has a sensor of its own. It does so at most once in 30 s.

## Test
`test_a_chute_that_is_busy_from_its_start_rests_until_it_can_tell`, which fails without the fix.

## Cost
For such vehicles, up to 40% of a chute's time while its counter can't tell. Parcels that are dropped in its first minute still end `unconfirmed` if no other sensor has seen them.
