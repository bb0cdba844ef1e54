# 1131. A stale third replica is believed after an upgrade

## How it showed
A reviewer found it in [the entry on the migration](../135-one-migration.md). Version 0.1.0 committed on two of three. If both of those disks were lost before the first start of a later release, the third was taken to be whole.

## Cause
A disk was judged by today's quorums, though it was written under others.

## Fix
A replica's disk says whether it has installed a generation under this release. If the only good disk of three has not, the ledger is marked as damaged (`quorum.is_damaged`).

An old backup of this release beside two empty disks looks just like an intact disk beside two empty ones, which a ledger of three promises to bear. The checkpoints of [bug 1127](1127-a-single-copy-went-back-in-silence.md) tell the two apart, as `tests/ledger/test_no_loss_is_silent.py` shows.

## Test
`test_one_disk_of_three_is_whole_unless_an_earlier_release_wrote_it` in `tests/ledger/test_last_good_copy.py`.

## Cost
A site of three that loses two disks during its upgrade from 0.3.0 says `lost`, though nothing is missing.
