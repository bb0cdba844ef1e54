# 1572. A restart erased the checkpoint

## How it showed
The tester of the checkpoints found it. A redirect was followed by a restart, and then by a restore to before the redirect. The parcel went down its old chute.

## Cause
Each generation offers its highest row, in case the last commit reached no keeper. Its newer ballot let that replace a later change which had no number.

## Fix
Such an offer now ranks below every real commit of the same epoch and number.

## Test
`test_a_restart_does_not_replace_the_checkpoint_with_an_older_row` in `tests/ledger/test_checkpoints.py`, which was seen to fail without the fix.

## Cost
Nothing, since it only saves a write.
