# 3204. A stall held up the outcomes of a retired belt's parcels

## How it showed
On half a core, three stations of a zone were retired at once. The waiting parcels of two had their tokens voided 18 s later, and that of the third still waited after 90 s. Its ledger had been inherited just before two of its mirrors were replaced.
The logs don't show a stall. A story with one gives the same symptom.

## Cause
After 2.5 s in which a ledger commits nothing, every lease lasts for `give_up_s` more, since carriers may have gone to ask the way. The timers of parcels on a retired station's belt were extended with them.

## Fix
A stall extends no timer of a parcel whose row has no carrier, pickup or permit.

## Test
`test_a_stall_does_not_put_off_the_end_of_a_parcel_that_no_robot_was_given`.

## Cost
None.
