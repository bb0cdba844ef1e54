# 1642. A rival delivered the next parcel as its own

## How it showed
The tester of the connectors went on with the story of [1604](1604-an-unheard-pick-outlived-its-parcel.md), and let the link return. The next parcel went down the first one's chute, and the first read `delivered`.

## Cause
A late pick needs its station's leave. A vehicle that showed any load went on without it, and the station didn't ask whose load that was.

## Fix
At a belt with several berths, a loaded vehicle waits for the answer too. The belt vouches for a rival only if each parcel that has left since was shown on its own vehicle, and its file keeps that. Otherwise the load goes to a reject lane.

## Test
`test_nor_does_its_robot_deliver_that_other_as_its_own`, and the test after it.

## Cost
At such a belt, a sound parcel is rejected if its robot was away from its pick for over 13 s, and a vehicle with no load sensor was loaded meanwhile. So is one whose station is silent for 5 minutes after its robot's restart in the pick.

## What was tried and failed
A loaded vehicle at first waited only for 60 s. In the fuzz seed 800733073, that rejected a sound parcel.
