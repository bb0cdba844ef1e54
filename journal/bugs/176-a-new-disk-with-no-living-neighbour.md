# 176. A new disk with no living neighbour is not told of retirements

## How it showed
On a fake site of 20, the five stations on each side of one died, and it then started on a new disk. It took a retired station to be in service.

## Cause
Only neighbours in the ring told a station that had restarted, and the ring closes over dead ones only while there is news for them.

## Fix
A station that knows of a retirement tells every induct station that it hears in a new incarnation, until that has echoed it. A station greets all the others as it starts.

## Test
`test_a_new_disk_learns_of_a_retirement_though_its_neighbours_have_died_since` in `tests/ledger/test_retirement_on_large_sites.py`, which was expected to fail before.

## Cost
Once a site has had a retirement, each start makes that station exchange the service states with every other, and not just with ten.

## What was tried and failed
Nothing.
