# 1119. A full chute hid a dead carrier

## How it showed
The tester of the chutes killed a robot just after its pickup, and filled its chute. The task never read `overdue`, and ended `chute_full`, which sends staff to a reject lane. The parcel was on the dead robot.

## Cause
An outcome needs evidence. The carrier's timer stood still whenever its chute was blocked, and the parcel was stranded by the chute's state alone. Neither asked whether the carrier was there.

## Fix
No timer stands still for a full chute. A carrier that waits asks again every few seconds, and that renews [the carrier's lease](../460-a-carriers-lease.md). A carried parcel is stranded only as a chute hears its carrier, which is then turned away. A robot that dies between that word and the end of its drop still has the parcel, but it stands at the reject lane.

## Test
`test_a_full_chute_does_not_hide_a_dead_carrier` in `tests/induct/test_carrier_leases.py`. All four cases fail without the fix.

## Cost
`chute_full` comes up to 20 s later for a carried parcel, or after its carrier has charged. A carrier that stands unheard in a long line at a full chute can read `overdue`, as at any other.

## What was tried and failed
Nothing failed. Waiting for the robot's report of the reject lane was not built, since a robot's word may decide no outcome.
