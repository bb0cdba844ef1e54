# 4124. A restart for a plan kept the old ledgers in memory

## How it showed
It was found by the tester of limits. An induct station that restarted within its process grew from 106 to 145 MB.

## Cause
The process collected its garbage while the HTTP server still referred to the old station. The next incarnation then froze the heap, with the old station in it.

## Fix
The collection comes once the server has been given the new incarnation.

## Test
`tests/runtime/test_memory_after_a_plan.py`.

## Cost
None.
