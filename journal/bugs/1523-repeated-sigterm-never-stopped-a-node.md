# 1523. A repeated SIGTERM never stopped a node

## How it showed
The tester of the operator's tools stalled a node's log collector, and sent it SIGTERM twice a second. It neither stopped nor worked.

## Cause
The fix of [1400](1400-a-planned-stop-lost-the-logs-backlog.md) waits a second for the collector inside the signal's handler, and each further signal began that wait anew.

## Fix
The handler ignores its signals once it has begun to end the process.

## Test
`test_a_repeated_sigterm_does_not_begin_that_wait_anew`, which fails without the fix.

## Cost
None.
