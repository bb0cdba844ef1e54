# 1220. A parked robot shut another in

## How it showed
The fuzzer found it with seed 35800000. A robot drove into a mesh's corner by a one-way edge, and an idle one was parked on the only way out.

## Cause
Parking cells were chosen by the shape of the floor, without a look at the directions of its edges.

## Fix
A cell that is a neighbour's only way out is no parking cell. A corner whose two ways out are both parking cells is left as it was.

## Test
`test_no_robot_parks_in_the_only_way_out_of_a_corner`, which fails without the fix.

## Cost
One parking cell for each such corner.
