# 1742. A silent broker was blamed on TLS

## How it showed
The tester of the connectors paused a broker, and `skerry status` told the operator to check `ca_file`.

## Cause
An error must name its true cause, and silence shows none. A handshake that timed out counted as one that had failed. Without TLS, a timeout counted as a broker that had closed the connection.

## Fix
Both timeouts give the fault `broker`.

## Test
`test_a_broker_that_says_nothing_is_no_fault_of_tls`. Both cases fail without the fix.

## Cost
None.
