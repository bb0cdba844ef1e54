# 310. Drivers by name, and Modbus

## The problem
A chute of one's own meant patching `launch.py`, and no call of it could wait. Every real link to a controller waits, so each author would have written the same thread, with the same races.

## One thread for each belt or chute
| option | verdict |
| --- | --- |
| Call the driver from the logic, with a timeout | A hung controller would stop the ledgers that the station mirrors. |
| Have each driver promise not to wait | That was the old contract. It moves the hard part to the user. |
| Queue orders, and answer questions from the last reading | Chosen. The example driver is plain blocking code. |

The hard part is what to answer while no reading has come. `None` means "no sensor", so the vehicle's word would count, and a drop of nothing would read `delivered` whenever the controller was slow.
We first planned a third answer, "not yet". It proved needless: False already makes a station wait. That leaves two holes, and each has a rule.
- A parcel that had passed before the order would seem to pass now. So a first reading of True becomes None.
- A lift could start before the belt had presented its parcel, or the chute had noted its count. So `Go` waits for `Monitor.is_ready_for`.

A crash loses the queue. So a start admits again what the belt's file lists, and repeats the diversions that were queued ([221](221-breaking-the-new-work.md)).

Vehicles, docks and radios stay in the node's thread. A robot that hangs harms only itself, and a thread would cost each frame a wake-up.

## A sensor that only counts
A light barrier doesn't know parcels, and an order at a chute never expires. Crediting each count to the latest order would call a parcel delivered when an earlier robot came back.
Crediting counts one for one fails when a parcel is counted twice. So a count is credited only if one parcel is awaited. The cost is that after a robot has died in a drop, that chute confirms no drop by itself until it restarts. It still refutes a drop of nothing.

## A loading that never began
A robot that is killed as it is told to pick can't say afterwards that it didn't. A belt that sees the parcel can, so `Go` carries that, and the same robot picks.
If the robot stays away, the task is voided and then ends `no_robot`. We did not give the parcel to another robot: the first might still lift nothing, and get a permit from mirrors that have missed the call-off.
A first version ended `unconfirmed` if the robot returned in the last second, which a test of twelve moments found. The wait now begins anew, once, when the parcel stops being seen.

The test bed's emulated belt has no such sensor, so the fuzzer doesn't reach this. `tests/drivers/test_sensors.py` does, on virtual time.

## The first whole hall answered wrongly
With virtual vehicles and kills, one parcel of 24 read `delivered` while it lay on its belt. Its robot had been killed in the pick, another loading had taken the belt's one place, and the first vehicle then lifted nothing.
The chute could not refute that, since it or its controller had just restarted. That story is inferred from the controller's record, and both of its causes are mended.
A Modbus belt presents one parcel at a time. And a belt that still sees a parcel 2 s after its vehicle says "moved" voids the task at once.

## Modbus
There is no standard register map for sorters, so this one is ours. The heartbeat is there since a controller whose program has stopped goes on serving old registers.
The station's number is there since two chutes with swapped units would confirm each other's parcels.
