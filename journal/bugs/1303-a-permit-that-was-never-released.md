# 1303. A chute never released a withdrawn permit

## How it showed
The fuzzer found it with seed 500000019. A parcel ended `chute_full`, though one of its five chutes had been full for only 4 s.

## Cause
A request that was withdrawn before it had been sent was sent all the same, and granted. The chute took it to be released already, so the ledger let no other chute have the parcel.

## Fix
The grant of a withdrawn request is released as any other is. The fix comes from [the work that CI refused](../470-taking-over-refused-work.md).

## Test
The last story of `tests/eject/test_unloading.py`.

## Cost
One message in that case.
