# 13. A task read `picked_up`, then `carrier_lost`, and nobody had lifted it

## How it showed
One sync of the induct station's disk took 3.5 s, or the robot was killed as it agreed to be loaded. The parcel stayed on the belt, and was offered to nobody again.

## Cause
`StandBelt.hand_over` counted the parcel as gone once it had sent `Go`, even if the vehicle's hold had lapsed.

## Fix
A loading is in doubt until the vehicle says that the pick has finished ([bug 12](12-delivered-but-still-on-the-robot.md)). The belt's file keeps the doubt across a restart.
Meanwhile the parcel is off offer, and keeps its place in the queue. A permit at the eject station, or the carrier's report from a reject lane, also ends the doubt.

## Test
`test_a_parcel_is_picked_up_only_once_its_pick_has_finished` in `tests/runtime/test_transfers.py`, which fails if the stand says "moved" at `Go`, and the loading half of `test_the_outcome_is_true`.

## Cost
As for bug 12. A cancel during a doubt gets 503, and 409 once the parcel has moved.

## What was tried and failed
Nothing beyond what bug 12 tells.

## Attempt to break it
The pairs of faults of [bug 12](12-delivered-but-still-on-the-robot.md) gave no false `picked_up`.
