# 4202. A zone that was cut off gave a paused carrier up

The tester of the core found it. The pause was saved on the other side of a split, and reached the robot by radio. Its station heard it report `paused`, and ended its parcel `carrier_lost`.

Such a report counted only if the station knew of a pause. It now puts the void off as the report of a jam does. Reports can be forged, so they count for 30 minutes at most, and a pause and a split that both last longer still cost the parcel. Reading the pauses from a quorum before each void would have stopped all outcomes on the smaller side.

The test is `test_a_station_that_is_cut_off_from_a_pause_believes_its_carriers_reports`.
