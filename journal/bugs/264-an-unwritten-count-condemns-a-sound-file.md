# 264. An upgrade set a sound file aside for a count that had never been written

## How it showed
A sound file with an empty or torn count file, as the release with one slot can leave it after a full disk or a power cut, was set aside at the first start of the next.

## Cause
Two bad slots count as damage, because one of them is always synced. That was not so in the release before.

## Fix
Once a file has its count with two slots, that is noted in the file's `user_version`. Only then are two bad slots damage.

## Test
`test_a_count_of_the_release_with_one_slot_condemns_no_sound_file` in `tests/runtime/test_sqlite_disk.py`, which fails without the fix.

## Cost
One more write and checkpoint, once in a file's life. Earlier releases ignore the note.

## What was tried and failed
Nothing.

## Attempt to break it
Real sites of one and three stations from before the count files were upgraded. No file was set aside.
