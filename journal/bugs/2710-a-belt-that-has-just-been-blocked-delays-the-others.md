# 2710. A belt that has just been blocked delays the others

This bug is open. It costs time, and no answer is wrong.

## How it showed
The audit's story `blocked-berth` has three stands and four VDA 5050 vehicles, and lets no vehicle enter one berth. The other stands' parcels had taken 7 to 9 s from their save to their drop.
Those that were saved 15 to 85 s after the blockage began took 16 to 41 s. Later ones took 7 to 20 s. The promise says that a blocked berth delays only its own parcels.

## Cause
A station calls its belt blocked only after robots have waited there for 40 s ([bug 2052](2052-a-blocked-berth-starves-other-belts.md)). Until then each of its parcels holds a robot, which on a small site is the whole fleet.
The other belts' backlog then drains slowly, since the blocked belt keeps one robot. The promise names both the 40 s and that robot, but not what they cost the others.

## Fix
None was tried. A shorter time would take a slow line for a blockage.

## Test
`tests/sim/test_before_a_belt_is_known_to_be_blocked.py`, on virtual time, so a busy machine is not the cause. A parcel waits 34 s at the open belt, against 19 s with no fault.
