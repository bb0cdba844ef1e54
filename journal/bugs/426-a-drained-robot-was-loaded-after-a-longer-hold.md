# 426. A drained robot was loaded once the wait before a call-off had doubled

## How it showed
A tester found it on real processes. A station's cable failed five times while a robot docked for one parcel. In the last cut the robot was drained, and parked elsewhere. After the heal it drove back and picked the parcel up.

## Cause
The fix of [358](358-a-drained-robot-was-loaded-after-a-split.md) relied on the call-off coming after 3 s. But that wait doubles, so that a slow ledger still loads, and a held loading then started with no look at the robot's service state.

## Fix
A loading that has been held for over 3 s starts only once the station has read its robot's service state from a quorum, after the commit. If the robot is drained, the loading is called off.

## Test
`test_a_robot_that_is_drained_during_a_longer_hold_is_not_loaded` in `tests/runtime/test_held_loadings.py`. It fails without the fix, and the tester's script passes.

## Cost
Such a loading takes one more round trip on the wire. A station whose every commit takes over 3 s loads nothing while it can't reach the quorum of a drain.

## What was tried and failed
Two simpler rules were weighed, and not built. The station's own record of the drain is not enough, since after a heal the commit may come first. Calling off every loading during which the ledger was out of touch would never let a slow ledger load.
