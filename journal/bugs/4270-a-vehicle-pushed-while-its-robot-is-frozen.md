# 4270. A vehicle that is pushed while its robot is frozen collides (open)

The tester of vehicles found it. It is the story of [4031](4031-a-pushed-vehicle-keeps-its-old-speeds.md), with the robot frozen or its Wi-Fi out for the 4 s of the push. The bodies met at 1.16 m/s, and overlapped by 0.27 m.

Only a cancel ends an order, and the broker's last will takes 7.5 s or more. A VDA 5050 order has no expiry, and the standard has a vehicle that is cut off drive its whole base. A shorter keep-alive would only narrow the gap, so nothing was changed. The mode `MANUAL` clears the order, and so is safe.

The test is `test_a_vehicle_that_is_pushed_back_while_its_robot_is_frozen_has_no_order_when_it_is_released`, which is marked as a known issue.
