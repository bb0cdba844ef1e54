# 562. `keys new` said to replace a machine's key file though it could not check the new one

## How it showed
The entry of 487 recorded it as left over. In an old copy of the folder, with no station answering, the new file lacks the key in use, and copying it over the machine's stops the node.

## Cause
With no answer the command took the folder's plan for the newest.

## Fix
It then says to add the file's lines to the machine's file, which is right whatever key is in use. A site that has never run is told to copy, as before.

## Test
`test_nor_does_it_say_to_replace_the_machines_file_while_no_station_answers` in `tests/admin/test_commands.py`, which was seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.
