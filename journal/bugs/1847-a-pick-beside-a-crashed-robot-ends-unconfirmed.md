# 1847. A pick beside a crashed robot ends unconfirmed (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 140413159. A parcel in its chute ends `unconfirmed`, though its belt has a sensor.

## Cause
It is not known. The loading takes 3 s longer than its lift, as it does beside a rival, and the checker sees no rival. Either may be wrong.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
