# 1534. One old doubt blinded a chute's counter

## How it showed
The tester of the promises let a parcel fall off a vehicle with no load sensor, which rightly ended `unconfirmed`. From then on the chute's counter told nothing, and a later drop of nothing read `delivered`.

## Cause
An unloading in doubt is watched for good, so that a late receipt can correct it. The counter credited a count only if it awaited just one parcel.

## Fix
Only the parcels whose drops are due compete for a count. One that is long overdue still becomes "can't tell" by any count, so it never ends `carrier_lost`.

## Test
Two rows of `test_a_count_is_credited_only_to_the_one_parcel_that_can_have_caused_it`. The first fails without the fix.

## Cost
A vehicle that drops by itself, over a minute after its order and during another's drop, has its count credited to that other. Before, the other's word was taken.
