# 280. The checker did not excuse a loading whose vehicle ran flat on other work

## How it showed
In fuzz seed 185000092, before later changes gave that seed another history, the last robot agreed to three loadings, carried one parcel, and ran flat. The other two ended `unconfirmed` 28.2 s and 28.6 s later, where `give_up_s` is 28. The checker called that a breach.

## Cause
It held a vehicle to the first 8 s in which no fault hindered it, even if it was then busy with another parcel. Promise 1 allows `unconfirmed` if the vehicle is gone or can't lift for `give_up_s`.

## Fix
A loading is also excused if it was never made, its vehicle has since agreed to another parcel's transfer, and after that was flat or stopped for all of `give_up_s` while the station ran.

## Test
`test_a_vehicle_with_other_work_may_be_gone_before_it_is_back_for_a_loading` in `tests/checker/test_transfers_in_doubt.py`. An outcome that comes too early is still caught, and so is one for a vehicle that had no other work, or had made the pick.

## Cost
None.

## What was tried and failed
Nothing failed.

## Second reading
The excuse also covered an absence that had ended long before the decision. It now counts only one that lasts until then.
