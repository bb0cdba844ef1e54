# 53. One failed lookup of a peer's name lasts until a restart

## How it showed
The name service was not up when an induct station started. It never reached an eject station that ran all the while, whose parcels ended `eject_down`.

## Cause
Names were looked up once for each plan, since a lookup blocks. And a robot's dock link kept a copy of the stations' addresses.

## Fix
`AddressBook` tries the names that failed again every second, in a thread, until they work or the plan changes. The dock link reads the table itself. A node whose own name can't be looked up for now exits with 3, and is started again ([bug 36](36-idle-connections-stop-a-station.md)).

## Test
The two tests in `tests/runtime/test_troubled_machines.py` in which a name can be looked up only after the start, one for the wire and one for the dock. Both were seen to fail without the fix.

## Cost
A thread for each link that has such a name, and a lookup a second for each name. A name that has worked is still not looked up again.

## What was tried and failed
Nothing.
