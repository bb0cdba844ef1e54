# 4059. An urgent parcel that was still riding in went to the back

## Who found it
The tester of transfers.

## How it showed
A parcel near its cutoff needed 8 s to reach the belt's sensor. Its loading was called off after 4 s, up to four others then went first, and it missed its cutoff.

## Cause
A parcel that the belt had lacked waited for several pickups, and did not count as urgent meanwhile.

## Fix
An urgent parcel is tried again after one pickup, which is that of the robot that is already in the berth.

## Test
`test_a_parcel_near_its_cutoff_that_was_still_riding_in_goes_first_once_it_has_come` in `tests/transfer/test_late_parcels.py`.

## Cost
An urgent parcel that never comes costs each robot at its belt 4 s, for as long as it is urgent.

## What else was weighed
Trying it again with no pickup in between would let three absent parcels stop the belt.
