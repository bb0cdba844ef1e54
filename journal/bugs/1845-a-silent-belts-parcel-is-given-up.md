# 1845. A silent belt's parcel is given up (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 800414021. A parcel that has come onto its belt ends `no_robot` early.

## Cause
The controller is silent from 5 s to 70 s, the parcel comes at 8 s, and the station gives it up at 45 s. It seems to count the silence as the parcel's absence. The code was not traced.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
