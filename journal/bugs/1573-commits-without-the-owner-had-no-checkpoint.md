# 1573. Commits without the owner had no checkpoint

## How it showed
The tester of the checkpoints found it. A dead station was evacuated, and its mirrors were restored to before that. The cancelled parcel was delivered.

## Cause
Only the sequencer told the keepers, and it was the dead owner.

## Fix
A replica that commits a row without the sequencer tells the keepers itself, and so does each member of an evacuation's generation. Wall clocks order two replicas' checkpoints of one number. A wrong clock can keep the older of the two, but can raise no false alarm.

## Test
`test_what_mirrors_commit_without_the_owner_has_a_checkpoint` in `tests/ledger/test_checkpoints.py`, which was seen to fail without the fix.

## Cost
While an owner is down, each of its mirrors may cost a keeper a sync a second.
