# 4274. A vehicle drove out of a closed aisle during a pause

The tester of vehicles found it. A person parked a vehicle in a closed aisle while the fleet was paused, and handed it back. It turned and drove 1.7 m.

A pause takes a vehicle's aim away, but the driver led a vehicle out of a closed aisle whatever its aim. The driver now knows of the fleet's pause, as it did of paused places, and cancels that drive during either. The test is `test_a_vehicle_leaves_a_closed_aisle_only_after_the_resume`. Such a vehicle now stays in the aisle until the resume.

The turns of that drive were ordered whole, which is [4279](4279-a-turn-in-a-closed-aisle-was-whole.md).
