# 1963. A small site refuses tasks after a write-off (open)

## How it showed
The last campaign of the fuzzer found it, in seed 600520137. A site has two induct stations and a mirror. Its eject station comes back on an old disk, and one induct station is written off. The other answers 503 from 46 s to 72 s, and the checker sees no cause. The seed fails alike at 163ac5b5.

## Cause
It was not traced, so the checker may be the one that is wrong.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
