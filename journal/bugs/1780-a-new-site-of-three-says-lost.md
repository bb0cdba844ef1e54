# 1780. A new site of three says `lost` (open)

## How it showed
The checks' fixer found fuzz seed 600745281. The mirror of a site of two stations dies after 0.3 s, and is written off. Both ledgers say `lost`, though they never had a task.

Seeds 32209047 and 110000005 show the same with three induct stations, and 100412155 with four.

## Cause
By a reading of `has_lost_all_witnesses`: two new disks look like two replaced ones, whose only copy is on the station that was written off.

## Fix
None has been tried. Beginning an empty ledger there would deny saved tasks after two lost disks, which the promises forbid.

## Test
`test_a_new_site_of_three_saves_after_a_write_off_before_its_first_meeting` is expected to fail, and so is seed 100412155 in `tests/fuzz/test_open_seeds.py`.

## Cost
None, as nothing has changed.

## Why it stays
The two stations that are left hold nothing, and so would two whose disks have been replaced after they saved tasks with the third. Only the one that is written off could tell those apart.
