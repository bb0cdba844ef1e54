# 1844. Carriers wait at a sound chute (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 800411037. Carriers are not unloaded at a chute that is back in service, and their parcels end `carrier_lost`.

## Cause
It is not known. The chute says that it is free at 53 s, and unloads nothing in the next two minutes. Eleven tasks fail the check.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
