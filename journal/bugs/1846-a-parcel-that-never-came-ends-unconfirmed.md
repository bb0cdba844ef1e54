# 1846. A parcel that never came ends unconfirmed (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 800411017, 800415069 and 800411093. A parcel that never came onto its belt ends `unconfirmed`, and not `no_robot`.

## Cause
The station orders picks of the absent parcel: five or six in the first two seeds, and one before it loses its disk in the third. The code was not traced.

## Fix
None has been tried, for lack of time.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
