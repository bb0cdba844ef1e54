# 301. The checker does not excuse a record that was lost in another parcel's lift (open)

## How it showed
In fuzz seed 147300073. The only robot agreed to a loading that a split of the wire held back, and went on to another parcel. It crashed in that lift and was pushed clear. The first task ended `unconfirmed` 28 s after the split had healed, where `give_up_s` is 28.

## Cause
A vehicle that is pushed clear in a lift can't tell its file from an old one, so it forgets every hold that it has not used, and no longer answers for the first loading. Promise 1 allows `unconfirmed` then. But `_never_told` lets no push excuse a pick that was never made, which is right only for a push in that pick itself.

## Fix
None yet. It would make the checker excuse more, which needs a second reader.

## Test
`test_a_vehicle_that_is_pushed_clear_in_another_parcels_lift_has_lost_its_record_of_this_one` in `tests/checker/test_transfers_in_doubt.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing was run.

At 36611e2, seed 242000534 fails in the same way, by a reading of its history.
