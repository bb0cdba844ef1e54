# 113. A damaged log loses tasks unnoticed

## How it showed
One byte was changed in the log of a disk that had not been closed. It opened as sound, with 0, 2 or 9 of its 10 commits. So did a file that was cut to nothing, with none.

## Cause
SQLite takes the first bad frame for a torn tail. The disk is then an old one, which mirrors mend, and which a lone station can't tell.

## Fix
Each commit stores its number. After its sync, the number is also written to `NAME.db-count`, with a checksum. A file that holds fewer commits is set aside as corrupt, so a lone station says `lost` ([9](09-a-read-error-sets-a-sound-file-aside.md)).
The count is never ahead of what was synced, so no crash or power cut can be taken for a loss.

The count file holds the count twice, in blocks of their own. An induct station syncs one slot before it writes the other, and the two take turns, so no power cut can tear both.
One bad slot therefore changes nothing, and two make the file corrupt. There, a commit that can't be counted fails, and each start replaces the count file in one step.
A count file that has been removed proves nothing. That is how an operator has a file taken as it is.

## Test
In `tests/runtime/test_sqlite_disk.py`: `test_a_damaged_log_hides_no_loss`, whose copy of the disk now has the third file, and `test_a_commit_that_has_returned_is_never_lost_unnoticed`, which fails without the fix.
Three more hold that a torn commit, a torn count and a failed commit are no loss.
For the slots: `test_a_damaged_count_hides_no_damage_to_the_last_commit`, `test_no_power_cut_can_tear_both_slots` and `test_a_commit_that_cannot_be_counted_fails`, which fail without them.

## Cost
One more file for each disk, one more entry in each commit, and two writes. An induct station has two more syncs at each start. A file that is restored or removed without its count file now counts as corrupt.

## What was tried and failed
Nothing failed. A search of the log for sound frames beyond a bad one was not written: it can't tell damage to the last commit, or a log that is cut short, from a crash.
Nor were slots that each hold every other count: damage to the newer would hide the loss of the last commit.

## Attempt to break it
With a count file as a power cut leaves it, damage to the last commit went unnoticed. An induct station now syncs the count of its state file (`test_a_power_cut_hides_no_damage_to_the_last_commit`). Other files may come back old anyway, and do without.
That is a second sync in each of its commits: 0.6 to 0.8 ms in place of 0.35 ms, on a busy machine. Emulated runs don't make it, so their figures leave it out.
A sound file from an older release was set aside ([165](165-an-older-releases-file-is-set-aside.md)).
