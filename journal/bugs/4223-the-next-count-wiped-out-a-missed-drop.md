# 4223. The next parcel's count turned a missed drop into `delivered`

The tester of clients and connectors found it. A parcel fell beside its chute while the robot was unheard. The counter saw nothing for 30 s, and then lost track at the next parcel. The robot's late "finished" met a chute that seemed to have no sensor.

A drop was refuted only 10 s after its end was heard. It is now also in doubt once the sensor has watched in vain for a lift and a slide since the vehicle last stirred. Only a count, or the vehicle's word that it still has the parcel, ends that doubt.

At first any `Begun` ended it too. But a robot that has been frozen says `Begun` before it learns that its vehicle has finished.

The test is `test_the_next_parcels_count_delivers_none_that_has_missed_its_chute`.
