# 519. A radio's backlog passed for proof of a jump

## How it showed
A tester who attacked the second fix of [210](210-a-suspended-node-revives-a-claim.md) found it, on real processes. A station was frozen for 13 s, while one robot died and another docked. When it woke, the other stations named the dead robot again.

## Cause
The station read the dock message first, and its clock jumped. The frames that had waited in its radio since the freeze began then bore its former time, which it took for a neighbour that was still behind.

## Fix
The former time proves no jump that came over the dock link. A jump by radio is not affected, since frames are read in the order in which they came.

## Test
`test_frames_that_waited_through_a_freeze_prove_no_jump_that_came_over_the_dock_link` in `tests/auction/test_leases.py`, which was seen to fail without the fix. The test after it holds that a true jump at a dock still ends no lease.

## Cost
After a true jump at a dock, a node passes on others' claims only when a neighbour has followed it and shown the same claims.

## What was tried and failed
Nothing.
