# 4276. A vehicle that stops short stood for good just off a middle

The tester of vehicles found it, with a vehicle that stops 4.5 cm short of a node, as the manual allows. It stood 4 cm before a middle and 3.5 cm aside, got 456 orders in 100 s, and never moved.

At 5.3 cm it was on no middle, and the drive of 4 cm was within its tolerance. A vehicle that has ended an order short, and so near to a middle, is now sent to the other end of its step. It comes back from there in a straight line.

The test is `test_a_vehicle_that_stops_short_gets_away_from_just_off_a_middle`. Such a vehicle may drive two steps more. Shuffles are still too short to move it, so it backs up by a cell in their place, a few seconds later.
