# 4042. An interrupted raise blocked every plan

## How it showed
The tester of the operator's tools killed `skerry upgrade` after its vote, and then took the nodes back to the earlier release, as `skerry upgrade NODE` allowed. No robot could be revoked any more.

## Cause
Every later vote had to complete the accepted plan, which those stations could not read.

## Fix
`skerry upgrade NODE` refuses while a raise is unfinished. If a station has gone back all the same, the next vote replaces the raise, which revokes nothing. Should its command have released it after all, it is a rival, and joining that needs `--accept unchecked-level`.

## Test
`test_a_raise_that_was_never_released_bars_the_way_back_and_no_revocation`.

## Cost
The commands of 0.5.0 still can't replace such a raise, so use the later release's.
