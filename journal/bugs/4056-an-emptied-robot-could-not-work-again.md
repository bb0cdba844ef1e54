# 4056. A robot whose parcel was taken off could not work again

The tester of a shift found it, with vda-5050-lib's vehicle and `load_sensor`. After a power cut a person took its parcel off. It failed its empty drop at the reject lane for a minute, and did so again after each restart.

Since [1121](1121-a-second-parcel-on-top-of-the-first.md), only a finished drop cleared a deck whose parcel had vanished. The vehicle still has to try that drop. But if the drop fails, and a sensor that `load_sensor` vouches for still shows nothing, the deck counts as empty.

The test is `test_but_one_whose_sensor_is_vouched_for_works_again_once_it_has_tried`. The cost is that such a sensor is believed if it and the lift fail together, which looks the same.
