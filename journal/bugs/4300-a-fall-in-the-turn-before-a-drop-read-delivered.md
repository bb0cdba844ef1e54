# 4300. A parcel that fell in the turn before its drop read `delivered`

The fixer of [4001](4001-a-fallen-parcel-read-delivered.md) found it, on virtual time. Under traffic control, a drop's order began with the turn to its chute's heading. The parcel slid off in that turn, the sensor showed that 2.5 s later, and the vehicle finished a drop of nothing. That is a sound history.

The reading before a drop was taken before the vehicle's last move. The turn is now an order of its own, and after any move within a drop the driver waits for a new reading.

The test is `test_a_vehicle_turns_to_its_chute_and_reads_its_sensor_before_it_drops`. Under traffic control, a vehicle with a load sensor stands 3 s longer at each chute at which it has to turn.
