# 1963. A small site refuses tasks after a write-off

## How it showed
The last campaign of the fuzzer found it, in seed 600520137. A site has two induct stations and a mirror. Its eject station comes back on an old disk, and one induct station is written off. The other answers 503 from 46 s to 72 s, and the checker sees no cause. The seed fails alike at 163ac5b5.

## Cause
It is [bug 1780](1780-a-new-site-of-three-says-lost.md), and the eject station's disk plays no part. The mirror dies after 0.4 s, so no ledger has been founded when the station is written off. The other station says `lost`, and nobody accepts that loss.

## Fix
None. It is listed under 1780.

## Test
The seed in `tests/fuzz/test_open_seeds.py` is expected to fail, as bug 1780.

## Cost
None, as nothing has changed.
