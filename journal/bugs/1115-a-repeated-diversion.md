# 1115. A repeated diversion took the next parcel off the belt

## How it showed
The tester of the connectors cut a first-in, first-out belt's link just before it answered the diversion of a stray. A good parcel came to the head meanwhile, and was diverted too.

## Cause
An order must take effect once. Every failed order was repeated, which is safe only if it names its parcel. The diversion of an unknown head names none.

## Fix
For every driver, that order now lapses at any failure, after 3 s, or if the last reading shows no unknown head. The station orders it anew if the stray stays. Nor does it wait for the belt's file any more, behind which it could be held for any time.
A Modbus write can still come late. So it carries the controller's count of the parcels that have come to the head, and diverts nothing if that has changed.

## Test
`test_the_diversion_of_an_unknown_parcel_never_takes_the_next` and `test_no_driver_is_told_twice_to_divert_an_unknown_parcel` in `tests/drivers/test_modbus_commands.py`. The second was seen to fail without the fix.

## Cost
A stray whose diversion lapses holds its belt up for another `blocked_head_s`.

## What was tried and failed
Nothing failed.
