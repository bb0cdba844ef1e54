# 4491. After a pause, a drop was ordered at a chute that had been drained meanwhile

The tester of the late fixes found it. The fleet was paused while a loaded vehicle turned to its chute's heading. The chute was drained, and said so. At the resume the vehicle got its first `drop`, and made it.

**Cause.** The chute had ordered the unloading before the turn, and its word stayed good for however long the pause held the drop back.

**Fix.** If a pause has put off a drop of which the vehicle has never been told, the robot asks the chute again at the resume. It uses the question that it already asked after a failed drop, so no message is new. A chute that is drained or full says no, the robot takes the drop back, and the chute calls the unloading off. The parcel keeps its label even with no load sensor, since this process knows that it sent no order.

The tester proposed to turn before asking for the permit. That would only have shortened the time in which a pause can fall between the chute's order and the vehicle's.

**What is left.** A chute that doesn't answer within a second counts as agreeing, as after a failed drop, since the parcel would otherwise end `unconfirmed`. A drop that the vehicle had been sent, or whose robot has restarted in the pause, is still finished.

**Test.** `test_a_drop_that_a_pause_has_held_back_is_not_made_at_a_drained_chute`.

**Cost.** Such a drop begins one round trip later.
