# 2009. Closed chutes stay keepers

## How it showed
On six stations and eight chutes, eject-0 and eject-1 were closed and switched off, and induct-0 got a new disk. It still answered 503 after 155 s, with five sound mirrors.

## Cause
A ledger's keepers were the chute with its station's number and the next two, whether or not they were closed. So all the keepers of a large site were among its first chutes, which may share a switch.

## Fix
The plan's choice is now three open chutes on different hosts, in different zones, and far apart in number. The ledger's header names its keepers, and its sequencer replaces them when that choice changes. [Entry 2101](../2101-a-ledger-names-its-keepers.md) has the design.

## Test
`tests/ledger/test_keepers.py`.

## Cost
A change of keepers takes two commits of the header. A station that is down while two of its keepers are closed and switched off needs one confirmation of the plan.
