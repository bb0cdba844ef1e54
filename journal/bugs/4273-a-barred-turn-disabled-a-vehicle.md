# 4273. A barred turn disabled a sound vehicle

The tester of vehicles found it. The vehicle reported a node and then turned on it, and a person stood in its circle for 5 s. It was marked `ignores_turns` for good, and the status told people to release an emergency stop.

The 2 s for a turn ran on during a protective stop. They now begin when that ends, and the pilot is told that the vehicle is barred. The status hid this fault behind an emergency stop, though a robot that has halted its vehicle always reads as one. It now names the fault.

The tests are `test_a_vehicle_whose_turn_is_barred_has_not_ignored_it` and `test_a_vehicle_that_ignores_theta_is_named_though_its_robot_has_halted_it`. The cost is that a real emergency stop on such a vehicle is not named.
