# 1842. A retired station's tasks stay open (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 100415029. A retired station's saved tasks get no outcome that a client can read, against promise 1.

## Cause
It is not known. The retirement is granted at 10 s and again at 37 s, but no mirror begins an epoch of that ledger. Two tasks are still open after 7,500 s. At 917 s the three other old stations still wait for their ledgers to move, and name the retired one as not in step.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
