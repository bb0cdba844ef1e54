# 4003. A parcel that stayed on the deck went down the next chute

The tester of transfers found it, in profile 2. A parcel stuck in a drop that the vehicle called finished. The chute counted nothing, yet the robot was loaded again.

The robot cleared its deck on the vehicle's bare word, which counts for nothing elsewhere, and the chute's verdict never reached it. A vehicle whose sensor has not shown the load now keeps its drop open and asks the chute (`AskSeen`). Unless that has seen the parcel within 13 s, it makes a drop at the reject lane. The open lift is in the deck's file, so a restart changes nothing.

The chute's `ReceiptStored` could not serve as the answer, since it is also sent for the robot's own report.

The test is `test_a_parcel_that_stays_on_a_blind_deck_goes_to_a_reject_lane_before_the_next_pick`. Such a vehicle now stays in the berth for the slide. At protocol level 1 it can't ask, and makes that extra drop after every delivery.
