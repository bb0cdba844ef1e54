# 4290. A parcel that stuck for seconds, and then fell, read `delivered`

The tester of lifts found it, with default settings. The drop ended `FINISHED`, each state showed the load for 8 s more, and the parcel then fell. After 14 s it read `delivered` too if the robot's process was stopped meanwhile, since the queued states were timed by their arrival.

The VDA 5050 driver allowed 10 s where [every other chassis](4319-other-chassis-delivered-by-an-empty-deck.md) allows the sensor's lag of 3 s. That second limit is gone. A load counts as shown until a state says otherwise, for a vehicle may report only its events. The vehicle's own clock can lengthen that time, but never shorten it.

The test is `test_a_load_that_outlasts_the_sensors_lag_and_then_goes_has_fallen`.

At a chute with no sensor, a vehicle whose sensor lags by more than 3 s now gets `unconfirmed`, since it says just what this one did. The tests had required a delivery at 5 s. A link that stalls within that lag costs the same. Queued states with no timestamps are still timed by their arrival.
