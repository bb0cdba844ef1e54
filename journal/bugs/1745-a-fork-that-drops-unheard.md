# 1745. A fork that makes its drop unheard counts as pushed (nobody can know)

## How it showed
The last tester restarted the broker while a vehicle drove 1.2 m off its node in a drop. The parcel ended `unconfirmed` in its chute.

## Cause
The fix of [1741](1741-a-drop-was-finished-away-from-its-chute.md) counts any move while the vehicle is unheard.

## Fix
None is possible from the vehicle's states, since these two histories look alike. In both, the last state before the silence has the drop running at the chute, with the load aboard.

| | while it is unheard | the parcel |
| --- | --- | --- |
| 1 | The fork sets the parcel down, and moves 1.2 m by itself. | is in the chute |
| 2 | A person stops the vehicle, pushes it 1.2 m and releases it. It finishes its drop there. | is on the floor |

The next state is the same in both. It has no trace of an emergency stop that is over. So the task ends `unconfirmed`, which is true in both. A sensor at the chute tells them apart.

## Test
`test_a_fork_that_drops_unheard_looks_like_one_that_was_pushed` plays both histories, and compares their states but for ids.

## Cost
None, as nothing has changed.

## What was tried and failed
A move of up to 2 m was excused if the vehicle was not held on either side of the silence. The first history then read `delivered`, and so did the second, falsely. The tests of 1741 all passed with that change, which is why the second test was added.
