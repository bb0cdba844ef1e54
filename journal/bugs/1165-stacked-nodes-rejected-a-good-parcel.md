# 1165. With two nodes at one position, a restart rejected a good parcel

## How it showed
The tester of the connectors gave two chutes' nodes one position, and killed a robot during its second try at a drop. The parcel went to the reject lane.

## Cause
A parcel may be given up only on evidence. That try's order has a made-up node id, so nothing told the two nodes apart. The robot chose the other one, and took that as proof that its deck's file was wrong.

## Fix
With no order to go by, a vehicle is placed on the cell of its last lift if that fits its position as well as another.

## Test
`test_a_restarted_robot_knows_at_which_of_two_stacked_nodes_it_was_dropping` in `tests/vehicles/test_where_parcels_go.py`, which was seen to fail without the fix.

## Cost
Nothing: the same cells are compared.

## What was tried and failed
Nothing failed.
