# 17. One robot's key made waiting parcels `delivered`

## How it showed
A program with one robot's key overheard three labels on the wire. It said `Arrived` and then `Dropped` for each at the eject station, whose chute took nothing.
All three read `delivered`, and were thrown off their belt.

## Cause
An unload permit also wrote the asking robot into the row as its carrier, and marked the parcel as picked up. That was meant for a station that crashes
between a handover and its record. But nothing asked the belt, even while its station was running.

## Fix
A permit no longer makes a pickup (`induct/delivery.py`).

- The station refuses a permit for a parcel that is on its belt, or whose loading onto another robot is in doubt. For the robot of a loading in doubt, the permit settles the loading.
- With the stand-in belts, a mirror refuses any robot that the row doesn't name. With others, a mirror that knows of no pickup waits 1.5 s, in which the station can refuse. Then it grants the permit, and writes neither a pickup nor a carrier.
- At the eject station, one robot's `Dropped` no longer keeps the parcel's true carrier from the chute.

## Test
`tests/induct/test_false_robot.py`. The program's case no longer shows: the three parcels stay `waiting`, and on the belt.

## Cost
None with the stand-in belts. With others, a parcel waits 1.5 s longer at the chute if its station is down and no mirror has heard of its pickup. It reads `waiting` at the mirrors until it is delivered.

## What was tried and failed
A sketch refused only an *empty* token for a row with no pickup. But tokens are made from the row's salt, which the wire carries in the clear, so the test's robot shows a right one.
And an honest robot has no token if its station dies during the lift. One case is left: [bug 83](83-no-sensor-and-no-belt.md).

## Attempt to break it
No way was found by reading to move or end a parcel that is on its belt. See [bug 117](117-a-revoked-robots-doubts-block-a-station.md) for a robot that agrees to loadings and does none.
