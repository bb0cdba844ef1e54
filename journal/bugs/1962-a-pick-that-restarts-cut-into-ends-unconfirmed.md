# 1962. A pick that restarts cut into ends unconfirmed (partly open)

## How it showed
The last campaign of the fuzzer found it, in seed 800520213. A belt's controller goes down in a pick, and a robot with no load sensor then crashes. It later drops nothing at the chute, and the task ends `unconfirmed` with its parcel on the belt. That resembles [1494](../../docs/known-issues.md#sound-parcels-that-are-given-up). The seed fails alike at 163ac5b5.

## Cause
The controller restarts in the pick, so the vehicle gets no parcel. With no load sensor the vehicle takes its pick for made, and drops nothing at the chute. That is 1494, and it ends alike if the robot does not crash. A scanner along the belt does not help such a vehicle.

The story showed a second way, which needs the crash. With a load sensor and a scanner, the belt withdraws the parcel and offers it again. Another robot then delivers it. If the robot that crashed gets it, the second pick is ordered under the name of the first. Its vehicle has finished a lift of that name, so it makes none, and the loading stays in doubt. The belt has drawn a new name, but the vehicle answers with the old one, probably because `VehicleEnd._on_ask` prefers a hold that it still has.

## Fix
A vehicle now takes the name that the belt asks for, and gives up a hold of an earlier loading. One with no load sensor stays in its berth for up to 60 s while the belt can't be read, so that a scanner can still send the parcel [the way back](../2640-numbered-loadings.md).

**It can't be fixed without a load sensor or a scanner.** A controller that has restarted says the same whether it kept the parcel or missed the pick, and so does the vehicle. Only the chute can tell, and by then it has a permit, after which no second loading is safe. Keeping the vehicle in its berth until a person comes would give up every parcel that it really has.

## Test
`test_a_parcel_is_fetched_again_after_its_controller_and_its_robot_restart_in_the_pick`. Its case with neither sensor is expected to fail. Fuzz seed 867301028 has those faults too, and failed alike before and after this fix. It has not been traced to the end.

## Cost
A vehicle with no load sensor leaves up to 60 s later if the belt's controller fails in its pick.
