# 1781. The checker missed a backup that is empty

## How it showed
The ledger's fixer ran fuzz seed 100868073 after bringing back the wait of [1125](1125-a-new-disk-goes-on-with-the-written-off.md). The checker called 20 s of 503 needless, while all three eject stations were down.
After the fix of 1934, seed 222 showed it too, and failed the fixed sample of `tests/fuzz/test_site_operator.py`. Its station crashes at 1.2 s, and both eject stations are paused until 61 s.

## Cause
The checker allowed that wait only after a crash whose disk is `empty`. Here it is `old`, but the backup is from before the station's first write. The station finds no byte on it, so it can't tell it from a new disk.

## Fix
The simulator notes `backup_is_empty` if an induct station's old disk holds nothing, and the checker then allows the wait of a new disk. The note comes from the disk itself, and not from the station. Any other old disk gets no such excuse.

## Test
`test_a_backup_from_before_its_first_start_may_wait_for_its_keepers` and seed 222 fail without it. `test_a_backup_counts_as_a_new_disk_only_if_it_is_empty` bounds the excuse.

## Cost
None on a site. The test bed of real processes writes no such note, so a run there with so early a backup can still be misjudged.
