# 489. A cutoff that drew near while its parcel waited never brought it forward

## How it showed
The tester of clients and connectors found it, on real processes. A parcel whose cutoff was 245 s away at its submission still left second, 100 s later.

## Cause
A parcel's rank was worked out once, when it went on offer.

## Fix
Just before each award, the station works out which parcel is first now. Only if that is another does it offer that one under its new rank. So no view changes while no robot is being served.

## Test
`test_a_cutoff_that_draws_near_while_its_parcel_waits_brings_it_forward` in `tests/induct/test_request_handler.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
The bids for a parcel that is brought forward are void. Until then robots see its old rank, so such a cutoff orders a belt but draws no robot from another.

## What was tried and failed
Nothing.
