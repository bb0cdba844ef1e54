# 1843. A station is slow to save again after a write-off (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 100412155 and 413008. A station answers 503 for 15 to 30 s in which it could save, against promise 6.

## Cause
It is not known. In 413008 the station's ledger stays on two replicas for 28 s longer than the others do. In 100412155 all three survivors of a new site of four say `lost`, after a station that was paused from 0.1 s on is written off.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
