# 100. One eject station's key stops any node

## How it showed
On the fake site, one packet in an eject station's name made an induct station, another eject station or a robot raise `MustStop`. That is exit status 2, after which the service unit does not restart a node.

## Cause
A node believed any station that called it a superseded copy. The packet needs only the node's incarnation, which is in the head of all that it sends.

## Fix
A copy stops at the word of an induct station, of two eject stations, or of the site's only other station. One eject station's word is logged as `second_copy`. A new plan forgets who has spoken.

## Test
`test_an_eject_station_cannot_stop_a_node_by_calling_it_an_old_copy`, seen to fail without the fix. The test in `tests/site_plan/test_exchange.py` that had one eject station stop a copy now has each of the three ways.

## Cost
An old copy that only one eject station has found out runs on, unheard by that station, until another station tells it. On a site of one induct station and one eject station, the latter's key can still stop the former.

## What was tried and failed
Believing only induct stations was ruled out: nobody could stop the old copy of a lone one.

## Attempt to break it
The fix was only read, and no way round it was seen.

## On real processes
One eject station's key answered every packet that it got with the word of a second copy, 3,272 times. No node stopped.
