# 1516. A robot could not pick a parcel that had been withdrawn from it

## How it showed
The second tester of the connectors let a vehicle finish a pick of nothing after its withdrawal. Its robot was awarded the parcel again, ordered no pick, and gave up.

## Cause
Each lift needs a name of its own. A hold was named only after its task and its robot, and a vehicle makes no lift twice under one name.

## Fix
A withdrawal gives the parcel a random salt for the names of its later holds, which the belt's file keeps.

## Test
`test_a_robot_can_pick_a_parcel_that_was_withdrawn_from_it`.

## Cost
None: the salt goes with the write of the call-off.

## What was tried and failed
Nothing failed.
