# 573. A mirror with no read quorum withholds an outcome that is older than `retention_s`

## How it showed
A tester who attacked the fix of 571 found it, on real processes. docs/promises.md says that such a mirror tells the final outcomes that it has.

## Cause
It came with that fix, which stays, since that bug was a false `delivered`.

## Fix
None is possible. The mirror can't tell dead peers from a cut behind which the task has been pruned and its name used again.

## Test
`test_they_do_so_with_no_quorum_however_old_it_is` in `tests/induct/test_pruning_at_mirrors.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing.

## Later

[Tombstones](../105-tombstones.md) mended it, but for what that entry says is left.
