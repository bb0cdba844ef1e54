# 3113. Two parcels were presented to one robot

## How it showed
Fuzz seed 100000040 got another history when rebalancing changed. A robot's pick failed for a minute, and the robot restarted meanwhile from a backup. Its station then ordered it to pick a second parcel, and that pick failed too.
The station gave the second task up as `unconfirmed`. When the vehicle at last lifted, it got the first parcel, and took it to the second one's chute. That broke promises 2 and 8, and the first task read `delivered` in another chute.

## Cause
A belt that tells vehicles apart stays clear while it presents a parcel. The station kept a robot from a second loading only for the 4 s in which the first order could be on its way. After that it relied on the robot to refuse, but this one had forgotten.
The Modbus driver presents one parcel at a time, so it was not affected.

## Fix
A robot gets no parcel while another loading of its own is in doubt at that belt, unless the belt has seen that parcel pass (`induct/loading/pairing.py`).

## Test
`test_no_second_parcel_is_presented_to_a_robot_that_has_forgotten_the_first`, and that seed.

## Cost
At a belt with no sensor, a robot that has lost its file in a pick is not loaded there until the doubt has ended. Other robots are.
