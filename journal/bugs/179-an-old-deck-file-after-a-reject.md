# 179. An old deck file makes a rejected parcel read `delivered`

## How it showed
In random stories on virtual time, with the shipped drivers, in three ways:

1. A drop is given up, and the robot later rejects the parcel. Within seconds it restarts on a deck file from during the drop, and the task reads `delivered`. A load sensor doesn't help.
2. With no sensor, it restarts just after a reject on a file from its way there, and "drops" from an empty deck.
3. With no sensor, the eject station crashes as the drop ends, and the robot restarts on an empty disk and an old deck file. The task reads `carrier_lost`, though the parcel was delivered.

## Cause
The robot believed its deck file unless the vehicle contradicted it. A chute and its reject lane share a cell, and both leave the deck empty. So neither position nor sensor can tell a drop that has ended from one that was given up and followed by a reject.
With no sensor, any file was believed: the robot "dropped" (2) or "rejected" (3) a parcel that had long gone, and said so.

## Fix
The vehicle has to bear the file out. It remembers the id of the last lift that it was given (`Pose.last_lift`), and each write of the file records that. With VDA 5050 the id ends every `orderId`, which the vehicle repeats in its state.
After a restart the file counts if the vehicle names the same load, or has had no lift that the file doesn't know. A vehicle that has forgotten its last lift bears out no label.
Otherwise the robot keeps only what is true of a file of any age, the lifts that had ended, and takes whatever is aboard to a reject lane.

A drop from before a restart is now treated as a pick was: if the sensor shows that nothing has moved, only a station that still waits can order it again.

## Test
In `tests/runtime/test_transfers_with_two_faults.py`, from `test_an_old_deck_file_does_not_make_a_rejected_parcel_read_delivered` on: all three ways, each also with a vehicle that has forgotten its last lift. They fail without the fix.
`tests/runtime/test_vda5050.py` has the order's id.

## Cost
The deck file has one more field, and an `orderId` is 17 characters longer at most. A vehicle that is switched off with its robot, and so forgets its `orderId`, rejects its parcel unless it reports a `loadId`.
So does one that is upgraded with a parcel aboard. A transfer that such a power cut interrupts can end `unconfirmed`.

One case was left, until [234](234-a-vehicle-that-has-forgotten-its-orders.md). A vehicle with no sensor that had also forgotten its last lift could not be told from a new one, if its old file named no parcel, or was from its first pick after a power-on.

## What was tried and failed
Distrusting those two files as well failed with the virtual AGV. It reports no `loads` until its first pick, so it was sent to a reject lane, where its drop of nothing kept failing.

## Attempt to break it
335 random stories of the kind that had shown it gave no false outcome. Nor did 339 with up to seven faults each: old and empty deck files, belt files and disks, jams, lost signals, and vehicles that forget, with and without sensors.
Those left out a vehicle with no sensor that forgets and gets a file with no last lift.
A second attack found [234](234-a-vehicle-that-has-forgotten-its-orders.md), which narrows the case above, [235](235-a-vehicle-restarts-under-its-robot.md) and [238](238-a-loads-name-comes-again.md). After those mends, 90 random stories that left out the rest of 234 gave no false outcome.

## On a bench
The audit's story `old-deck-after-reject` then showed the second way with the `bench` vehicle, whose file was always believed, since it remembers nothing else.
Nor can a station know: the chute is away, and a robot has no link to any other.

So the time bears the file out. A robot rejects a parcel unasked only after `eject_patience_s` at its chute, and the file now says when the pick began.
After a restart, a parcel that is older than that is shown to nobody, and goes to a reject lane. A drop that has begun is finished at any age, since a bench's lifts never fail.
And the reject of a parcel from before a restart is not reported, since it may have been delivered (the third way).

`tests/runtime/test_bench_vehicle.py` has both ways, which fail without this. The cost is one more field in the file. And a bench robot that restarts 270 s or more after a pick,
or is upgraded with a parcel aboard, rejects that parcel. A wall clock that is set back with the file defeats the rule: that is bug 228.

An attack on that found [278](278-a-bench-robot-vouches-for-an-old-file.md), and [279](279-a-bench-robot-restarts-in-a-long-split.md). With 234, 238 and 278 mended, 321 random stories gave no false outcome.
They had benches and vehicles with and without sensors, deck files of any age, power cuts, crashes of both stations, splits and lost signals.

The fix of [274](274-a-bench-robot-rejects-a-good-parcel.md) has since replaced the rule of the time with one that needs no clock.
