# 357. A stopped site was taken for one that had never started

## How it showed
The tester of the operator's tools found it, on real processes. Its nodes ran on the operator's machine, from another folder. A token's revocation exited with 0 and never took effect, and a station with a saved task was removed without being retired.

## Cause
The command looked for the stations' disks only in the operator's folder, and skipped every check if it found none.

## Fix
That guess no longer suffices to take a node, a key, a token or a role away. The operator must say `--accept never-started`.

## Test
`test_a_stopped_site_whose_disks_are_elsewhere_is_not_taken_for_one_that_never_started` in `tests/admin/test_commands.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
A new site needs that flag for such a change, and for each later one until it starts.

## What was tried and failed
Nothing was run. Asking for the flag at every change would take the guess away altogether, but every new site's first edit would need it.

## Attempt to break it
A second tester renamed a station and kept its key, which passed for taking nothing away. A node that leaves now counts, whatever becomes of its key.
