# 1961. A carrier is turned away after its station has lost its disk (open)

## How it showed
The last campaign of the fuzzer found it, in seed 500520019. A station loses its disk in a pick, as the task's chute crashes. Twelve seconds later the token is void, the carrier is turned away at another chute, and the task ends `unconfirmed`. The seed fails alike at 163ac5b5.

## Cause
It was not traced, so the checker may be the one that is wrong.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
