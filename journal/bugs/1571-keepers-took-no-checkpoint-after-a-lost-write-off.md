# 1571. Keepers took no checkpoint after a lost write-off

## How it showed
The tester of the checkpoints found it. A station was left alone by a write-off, lost its disk, and had that loss accepted. Its next restore went unnoticed.

## Cause
The new disk began volume 0 again, and checkpoints rank by volume, so none replaced the kept one.

## Fix
A checkpoint has a *turn*, which ranks first. A ledger raises it once it has accepted the loss of a later volume. Ranking by epoch alone was rejected, since written-off stations could then replace the new volume's checkpoint.

## Test
`test_a_ledger_that_has_lost_its_write_off_gives_its_keepers_checkpoints_again` in `tests/ledger/test_checkpoints.py`, which was seen to fail without the fix.

## Cost
One more field in a checkpoint.
