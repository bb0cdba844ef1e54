# 1802. A repeated pick gets a stand's next parcel (open)

## How it showed
A developer followed up a suspicion on virtual time. A vehicle with a load sensor failed its pick at a first-in, first-out stand with no controller, and the parcel fell to the floor. The pick was ordered again, and got the next parcel. The fallen one read `delivered`. It has not been run on real processes.

## Cause
A failed pick is ordered again if `loads` is empty. That shows that the parcel is not aboard, but not that it is still on the stand. Nothing at such a stand can tell, or hold the next parcel back.

## Fix
None has been tried, for lack of time. The task could end `unconfirmed` after any failed pick there. But the stand goes by the order of saving, so it would also have to stop until a person has said which parcel is at its head.

## Test
`test_a_parcel_that_a_failed_pick_knocks_off_a_bare_stand_is_not_delivered` is expected to fail.

## Cost
None, as nothing has changed.
