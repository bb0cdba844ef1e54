# 487. `keys new` in an old copy of the folder made a key file that stopped its node

## How it showed
The tester who played the operator found it, on real processes. The file lacked the key in use, and the command said to copy it over the machine's.

## Cause
It checked the file against the folder's plan, and asked no station.

## Fix
It surveys the stations, and checks against the newest plan. If none answers, it can still go only by the folder's: see [562](562-keys-new-with-no-station-to-ask.md).

## Test
`test_an_old_copy_of_the_folder_makes_no_key_file_that_lacks_the_key_in_use` in `tests/admin/test_commands.py`, which was seen to fail without the fix. In the tester's script the command now refuses, with exit status 2.

## Cost
The command takes 2 s if a station is silent.

## What was tried and failed
Nothing.
