# 301. A vehicle that is pushed clear in one lift forgets another that it had agreed to

## How it showed
In fuzz seed 147300073. The only robot agreed to a loading that a split of the wire held back, and went on to another parcel. It crashed in that lift and was pushed clear. The first task ended `unconfirmed` 28 s after the split had healed, where `give_up_s` is 28. Seed 242000534 failed in the same way.

## Cause
It was first taken for a false alarm, but the checker was right. Promise 1 allows `unconfirmed` if the vehicle has lost its record, and this one had not: the driver threw the record away.
A push leaves in doubt only the lift that was under way. The vehicle's last lift shows that it was given no other, so the holds that its file lists as unused are unused.

## Fix
If the file names a lift, and knows the vehicle's last lift, the driver keeps the other holds. The vehicle takes what is aboard to a reject lane, and then comes back for the loading. The checker is unchanged.

## Test
The last two in `tests/runtime/test_transfers_with_two_faults.py`, and both seeds, fail without the fix. The second test has the same file come back after the loading, which must give no second pickup.
The test in `tests/checker/test_transfers_in_doubt.py` that asked the checker to excuse this now asks it not to.

## Cost
None.

## What was tried and failed
Nothing failed.

## Attempt to break it
A tester only read the fix, and found nothing.
