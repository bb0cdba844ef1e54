# 4220. A stray count delivered a parcel that was still aboard

The tester of clients and connectors found it. A parcel was wedged on its vehicle, something else passed the light barrier, and the task read `delivered`.

A count ended a drop after one `handling_s`, whatever the vehicle said. It now does so only once the vehicle has fallen silent. If the vehicle has gone on lifting long after the count, or has given the drop up, only its "finished" ends it.

A vehicle with no load sensor said nothing once it had given up, so the first fix still credited a later count. It now says "not moved".

The test is `test_a_stray_count_delivers_no_parcel_that_is_wedged_on_its_vehicle`. A drop whose robot dies is now confirmed 3 s later. A stray count just as the robot dies still looks like its parcel.
