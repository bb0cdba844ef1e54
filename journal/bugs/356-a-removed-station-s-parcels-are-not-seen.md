# 356. `plan apply` did not see the parcels of a removed induct station

## How it showed
The tester of the operator's tools found it, on real processes. A chute or a robot that had one of them was removed with no objection, and the parcel was rejected or lost.

## Cause
The review searched only the ledgers of stations that are in the plan.

## Fix
It searches those of removed stations too, unless a whole survey ([343](343-a-removed-station-s-outcomes-are-missed.md)) shows that nobody holds them any more.

## Test
`test_a_robot_s_parcel_is_looked_for_at_removed_stations_too_and_in_every_open_state` in `tests/admin/test_plan_review.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A removed station's ledger that has a gap stands in the way of removals until its loss is accepted, or the risk.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester attacked it on real sites, and found nothing. By reading, a robot that is not drained can still be loaded between the review and the plan's arrival. Two tries missed that moment.
