# 4012. A slash after an address made saved tasks read 404

## How it showed
It was found by the tester of records. One address in `endpoints.json` ended with a slash, and the commands said "no such task" of saved tasks.

## Cause
The client asked for `//v1/tasks/...`. The router's 404 has a stamp, so the client took it for the ledger's.

## Fix
The slash is dropped. Any other wrong path would have done the same, so `reply_of` also takes the router's own 404 for no answer, and says to check the address.

## Test
`tests/client/test_unknown_writes.py`, under this number.

## Cost
None.
