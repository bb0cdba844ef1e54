# 1848. A low battery in an unloading ends unconfirmed (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 100410105. A parcel in a reject lane ends `unconfirmed`, and not `carrier_lost`.

## Cause
The order to drop is lost at 87 s, and the robot uses the reject lane at 116 s. Whether its station could have known that was not traced, so the checker may be the one that is wrong.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
