# 1544. A scanner that was ahead shut the others out

## How it showed
The tester of the answers upgraded a site that 0.2.0 had pruned, and sent one `scanned_at` that was an hour ahead. Every right one then got 503.

## Cause
The fix of [1204](1204-a-fresh-scan-is-called-too-old.md) added that lead to the tasks of a release that took no `scanned_at`.

## Fix
It is added only to tasks whose tombstones were overwritten.

## Test
`test_a_scanner_that_is_ahead_since_the_upgrade_shuts_no_other_out`.

## Cost
None.
