# 4270. A vehicle that is pushed while its robot is frozen collides (open)

The tester of vehicles found it. It is the story of [4031](4031-a-pushed-vehicle-keeps-its-old-speeds.md), with the robot frozen or its Wi-Fi out for the 4 s of the push. The bodies met at 1.16 m/s, and overlapped by 0.27 m.

Only a cancel ends an order, and the broker's last will takes 7.5 s or more. A VDA 5050 order has no expiry, and the standard has a vehicle that is cut off drive its whole base. A shorter keep-alive would only narrow the gap, so nothing was changed. The mode `MANUAL` clears the order, and so is safe.

## A second attempt: what an order can demand

The danger is a vehicle that stands before the start of its present edge, and keeps that edge's limit there. The texts of 2.0.0, 2.1.0, 3.0.0 and 3.0.1 were searched for anything that makes it refuse.

| means | what the standard says | why it fails |
| --- | --- | --- |
| A node's `allowedDeviationXY` | It decides whether a new order begins near enough, and when a node counts as passed. | Nothing checks it when a vehicle goes on with an order. |
| An edge's `corridor` (2.1 and 3.0) | A vehicle stops if it is outside the left or the right boundary. | It has no boundary behind, and the push is along the track. It also allows the vehicle to leave its line, and the standard forbids it for a vehicle that must not. |
| An edge's `trajectory` | It is the path to follow. | Nothing says what a vehicle does that is off it. |
| A blocking action, or a shorter base | The vehicle waits on a node. | It still drives its present edge up to that node, from wherever it is. |
| `INTERVENED` (3.0) | The vehicle itself judges whether it can go on. | An order has no say in that, and an emergency stop changes no mode. |
| A `RELEASE` zone with a `leaseExpiry` (3.0) | The vehicle stops when the lease ends. | See below. |

So take two histories, in which a robot freezes just after it has released a fast edge. In one, nobody touches the vehicle. In the other, a person pushes it back. The vehicle gets the same messages in both, and all versions have it drive its base to the end. An order is therefore safe in the second only if none of its edges is faster than a crawl. `test_a_vehicle_that_is_pushed_while_its_robot_is_frozen_gets_the_messages_of_one_that_is_not` has both.

The lease is the one real lead. It is no part of an order: a zone over the whole floor, which the robot renews every few tenths of a second, would stop a vehicle whose robot is silent. It was not built. Zones are optional, and only version 3 has them. It would still miss a push that is shorter than the lease, and it would stop every vehicle at each short gap in its Wi-Fi.

The bug's test is `test_a_vehicle_that_is_pushed_back_while_its_robot_is_frozen_has_no_order_when_it_is_released`, which is marked as a known issue.
