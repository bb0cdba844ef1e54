# 1721. A parcel that a pick has missed is not fetched again

## How it shows
A campaign found it, with seed 800743133 at commit 5e405653. A belt's controller restarts in a pick, and so withdraws the parcel. A vehicle with no load sensor lifts nothing and drives off.
The belt sees the parcel wait, and the task ends `no_robot` after 35 s. Promise 1 gives up no parcel that a robot could fetch.

## Cause
A loading whose vehicle has said "moved" has no way back. That vehicle holds the task's label and will ask for a permit, so a second loading would give the task two carriers.
Freeing the row of its carrier would not be enough, by a reading of the code. A token and a rejection name the task and the robot, but not the loading. If the same robot got the parcel again, a late message from its empty trip would count for the new one.

## Fix
Loadings have numbers, and a belt that can withdraw the parcel now offers it again under the next ([the way back](../2640-numbered-loadings.md)). A belt that can't withdraw it still ends the task `no_robot`, since it has only the vehicle's word that no lift will follow.

## Test
`test_a_parcel_that_a_pick_has_missed_is_fetched_again`, and the two tests after it.

## Cost
A parcel that no vehicle can lift takes three picks, and sends three empty vehicles to a reject lane.
