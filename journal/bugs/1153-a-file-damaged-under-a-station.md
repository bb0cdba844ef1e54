# 1153. A file that was damaged under a running station stopped it for good

## How it showed
The tester of the ledger zeroed blocks of a running station's file. It said that its disk was full or failing, and answered 503 until it was restarted by hand.

## Cause
Every state of doubt needs a way out. Damage counted as a full disk, so the commit was repeated for ever, and only a start sets a file aside.

## Fix
A commit that SQLite refuses for damage ends the node with status 3. Its next start judges the file as before. That holds for the state, belt and deck files alike.

## Test
`test_damage_to_an_open_file_ends_the_node_and_its_next_start_sets_the_file_aside` in `tests/runtime/test_troubled_files.py`, which was seen to fail without the fix.

## Cost
SQLite reports some failed reads as damage. Those now cost a restart, which keeps the file.

## What was tried and failed
Nothing failed.
