# 242. A parcel that a scan misses at a restart reads `picked_up`

## How it showed
On the fake site, with no robot running, a parcel read `picked_up` after its station had restarted while the scanner showed nothing.

## Cause
The fix of [54](54-a-task-that-no-robot-fetches.md) knew that a parcel was only missing if it had been saved in the same epoch.

## Fix
Where belts hold their loadings, as on every real site, a row with no carrier shows that the parcel was not loaded. It is then only missing.
That needs mirrors and an undamaged ledger. Without them the row may be old, so the station asks the belt whether it has handed the parcel over. A belt has to remember that anyway, since `admit` ignores such a parcel. The shipped belt has no scanner that could miss a parcel.

## Test
`test_a_parcel_that_a_scan_misses_at_a_restart_is_not_taken_for_picked_up` in `tests/induct/test_every_task_ends.py` fails without the fix. Its case of a lone station was an expected failure. `test_a_lone_station_on_an_old_disk_learns_of_a_pickup_from_its_belts_record` holds the other side.

## Cost
The `Belt` port has one more method, `has_handed_over`. If a lone station's disk and the record of a belt with a scanner are both set back, a parcel that has left is taken for missing, and its carrier gets no permit. The shipped belt does as before (bug 79).

## What was tried and failed
Nothing.

## Attempt to break it
A tester only read the fix, and found nothing.
