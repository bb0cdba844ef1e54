# 2800. Several load positions on a vehicle

## The problem
A robot with two to four parcels brings one new hazard. A chute's sensor counts parcels and can't tell them apart, so a drop from the wrong position would make a task read `delivered` while its parcel is still aboard.
Everything else that a transfer relies on (hold, carrier, token, permit) already belongs to one task.

## The design
The deck's file has the vehicle's part and a record for each position, and is still written whole. The vehicle chooses the position, so stations send the signals that they sent before.
One position is the case n = 1 of the same code. Forty fuzz seeds gave the same histories before and after, apart from the new field `position`.

A driver gives `Pose.positions`. One that was written for 0.4.0 gives none, and its `Pose` then serves as the sensor of position 0.

## Who ends a drop when others are aboard

| option | result |
| --- | --- |
| The chute's sensor, as with one parcel | Tried, as the control of `test_a_drop_from_the_wrong_position_gives_no_false_delivery`. A task reads `delivered` while its parcel goes to a reject lane. |
| Only the vehicle's `Ended` | Dropped on paper. A robot that crashes in a drop is pushed clear after 10 s, and then forgets that hold. Its parcel would end `unconfirmed`, though the chute has counted it. |
| `Ended`, or the chute's sensor together with the vehicle's word that only that position has become empty | Chosen. It takes a flag in `Held`, one in `Clear`, and one id in the file. |

The cost is that a robot which stops in such a drop keeps the task open until it is back. If it stays away, the task ends `unconfirmed`.

## What a doubt costs
The plain rule is that any unexplained change sends everything to a reject lane, since a parcel may have slid onto another. The file and the sensors often agree on all positions but the one that was being lifted, as after a crash in a pick.
Then only that position is given up. The exception is a pick whose parcel has left the belt and is not on its position.

## What failed
The world was made to drop from wrong positions in about 25 fuzz seeds. That showed three faults of the first version.

| fault | cause | fix |
| --- | --- | --- |
| In 5 seeds a robot stood at a chute until the run ended. | A scanner on the deck kept the label of the parcel that should have left. Its chute had counted another, and kept the robot waiting. | That position loses its label. |
| The parcel that had gone down the chute read `carrier_lost`. | Its label was forgotten, so it only became overdue. | It keeps its label with a doubt, as a mistaken pick does. Its own chute tells the ledger, and it ends `unconfirmed`. |
| A reject of one parcel never ended. | It waited for the sensor of a position whose parcel had vanished. | A position that is bound for the reject lane holds no other up. |

If the robot is lost before it reaches that chute, the parcel that was dropped by mistake still ends `carrier_lost`. No station can know better.

## The cost of a step
A step of `ChassisVehicle` for a moving vehicle with one position took 5.0 to 5.3 µs empty and 6.8 to 6.9 µs loaded. The first version took 9.7 and 15.0 µs.
Without generators on that path, and with an early answer for one position, it takes 5.8 to 6.2 µs and 9.0 to 9.7 µs. Those figures include the check for an operator's pause, which came at the same time.

## The fuzzer
The seeds from 2,000,000,000 borrow the case and the faults of the other kinds of seed in turn, so no older seed has changed.
A seed cost 10 s at first, mostly for the ledgers of up to seven belts, over which the parcels were also spread thin. Nine in ten now choose the site with the fewest belts among five, and cost about 5 s.
Seven in ten load a further parcel onto some robot.

3,008 of these seeds were run, on four successive commits, and loaded 9,984 further parcels. None sent a parcel down a wrong chute or gave a false outcome. Five failed otherwise.

| seed | what happened |
| --- | --- |
| 2000000499 | A parcel on a vehicle with no sensor ended `unconfirmed`, while another robot was down after a crash. It looks like [1847](bugs/1847-a-pick-beside-a-crashed-robot-ends-unconfirmed.md). |
| 2000002236 | A parcel was redirected while its carrier waited at a full chute that was cut off from the ledger. The new chute reported it absent, and it ended `carrier_lost` in a reject lane. It was the only parcel aboard. |
| 2000002384 | Another vehicle's failing drop blocked the chute for a minute. The task read `unconfirmed` for 2 s, and then `delivered`. Both vehicles had no sensor, and so one position. |
| 2000003161 | A solid robot stood for 63 s. It has not been traced. |
| 2000003259 | A parcel that never came ended `unconfirmed`, which is bug 1846. |
