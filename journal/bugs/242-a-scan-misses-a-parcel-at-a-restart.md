# 242. A parcel that a scan misses at a restart reads `picked_up`

## How it showed
On the fake site, with no robot running, a parcel read `picked_up` after its station had restarted while the scanner showed nothing.

## Cause
The fix of [54](54-a-task-that-no-robot-fetches.md) knew that a parcel was only missing if it had been saved in the same epoch.

## Fix
Where belts hold their loadings, as on every real site, a row with no carrier shows that the parcel was not loaded. It is then only missing.
That needs mirrors and an undamaged ledger. A lone station's own disk may be old, so it still believes the scan. The shipped belt has no scanner that could miss a parcel.

## Test
`test_a_parcel_that_a_scan_misses_at_a_restart_is_not_taken_for_picked_up` in `tests/induct/test_every_task_ends.py` fails without the fix. Its case of a lone station is an expected failure.

## Cost
None.

## What was tried and failed
Nothing.
