# 1781. The checker misses a backup that is empty (open)

## How it showed
The ledger's fixer ran fuzz seed 100868073 after bringing back the wait of [1125](1125-a-new-disk-goes-on-with-the-written-off.md). The checker calls 20 s of 503 needless, while all three eject stations are down.

## Cause
The checker allows that wait only after a crash whose disk is `empty`. Here it is `old`, but the crash comes at 4.8 s, so the backup seems to be from before the ledger began.

## Fix
None has been tried. The history would have to say that the backup is empty. Excusing every old disk would ease the check.

## Test
`test_a_backup_from_before_its_first_start_may_wait_for_its_keepers` is expected to fail.

## Cost
None, as nothing has changed.
