# 1962. A pick that restarts cut into ends unconfirmed (open)

## How it showed
The last campaign of the fuzzer found it, in seed 800520213. A belt's controller goes down in a pick, and a robot with no load sensor then crashes. It later drops nothing at the chute, and the task ends `unconfirmed` with its parcel on the belt. That resembles [1494](../../docs/known-issues.md#sound-parcels-that-are-given-up). The seed fails alike at 163ac5b5.

## Cause
It was not traced, so the checker may be the one that is wrong.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
