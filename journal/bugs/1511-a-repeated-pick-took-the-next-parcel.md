# 1511. A repeated pick took the next robot's parcel

## How it showed
The second tester of the connectors let a parcel fall in its pick, at a belt with two berths. The robot tried again, got the next parcel, and delivered that under the first one's name.

## Cause
A belt must present no other parcel while a vehicle may still pick. It ended the loading as soon as its sensor had seen the parcel leave, and still told the robot that its pick was ordered.

## Fix
The sensor alone ends a loading only once the robot has been quiet for so long that it has to ask before it goes on. The answer then says that the parcel has left, and a vehicle that shows no load gives the pick up.
The same tester's paused vehicle, bug 1520, is a rival as in [1356](1356-a-dead-robots-vehicle-took-another-parcel.md).

## Test
`test_a_pick_that_is_tried_again_never_gets_the_next_parcel`.

## Cost
A fumbled pick holds its belt for the 60 s in which it is tried again. If a vehicle's word of a good pick is lost, the belt waits for up to 13 s longer.

## What was tried and failed
Nothing failed.
