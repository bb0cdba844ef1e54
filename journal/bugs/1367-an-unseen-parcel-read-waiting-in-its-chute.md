# 1367. A parcel in its chute read `waiting` for minutes

## How it showed
The tester of the last fixes restarted a belt's controller in a pick. It had the only sensor. The fix of [1101](1101-a-parcel-that-has-not-come-is-lifted.md) had brought this.

## Cause
A task should end once no more evidence can come. The chute judged the drop itself, and kept it in doubt with no word to the ledger, which waited for the carrier's lease to end.

## Fix
The chute sends a receipt that says what was seen. If that is not enough, the replica notes the drop in the row, and the sequencer ends the task `unconfirmed` once its belt has had 10 s to show the pick.
It can't be `delivered`, since a controller that restarts may also have taken the parcel back.

## Test
`test_a_parcel_in_its_chute_does_not_read_waiting`.

## Cost
One more commit for such a parcel.

## What was tried and failed
Nothing failed.
