# 12. A task read `delivered` for good, and its parcel went to the reject lane

This entry also has the design that bugs [13](13-picked-up-but-never-lifted.md) to [16](16-a-loaded-vehicle-takes-a-second-parcel.md) share.

## How it showed
On a site with the shipped drivers, a robot was killed as it agreed to unload, or the eject station was paused for 4 s. With a VDA 5050 vehicle, a kill at any time in the drop did the same.

## Cause
The station counted a parcel as moved once it had sent `Go`, and wrote the receipt before the lift had ended. The simulator's transfers were one step, so no fuzz seed could see the gap.

## Fix
A transfer that has been ordered is *in doubt* until the vehicle says `Ended(moved)`, and only that gives a receipt or `picked_up` (`drivers/interlock.py`).

- The vehicle writes each hold down before it answers `Held`, and each lift before it starts it. It answers `Go` from anywhere, and is silent about a hold that it doesn't know.
- The station repeats `Go` until it hears "moved". A vehicle whose hold has lapsed takes the order up again, and drives back if it has left.
- The deck's file keeps the last drop until the vehicle has left the chute. So a robot that restarts just after a drop still reports it, if the eject station has stopped too.
- A doubt that lasts for `give_up_s` ends `unconfirmed`, which a late receipt corrects. An emergency stop doesn't count towards that.

**Why nothing better than `unconfirmed` is possible.** The stand has no sensor, so the vehicle's word is all the evidence that there is.

1. If the vehicle never speaks again, two histories look the same to every other node: it stopped just before the lift, or just after. Any other outcome is false in one of them, and waiting gives no outcome at all.
2. If it has lost its record, or has restarted and has no load sensor with which to check a file that may be old, it can't tell those two apart either.
3. If it says "not moved" and never does the lift, an honest vehicle looks the same as a captured one that has the parcel aboard, or has dropped it. To believe it would let one robot's key cause a second pickup, a false `cancelled` or a false `carrier_lost`.

In each case the old code said `delivered` or `carrier_lost`, which could be false. A belt or chute with a sensor says `NOT_MOVED` itself, and has no such case.

## Test
`tests/runtime/test_transfers.py` runs the real nodes and drivers on virtual time, and keeps each parcel's place apart from every disk. `test_the_outcome_is_true` strikes with each of 27 faults
at each of 6 moments of a loading and of an unloading. After the 16 faults that pass, the parcel must be delivered. `test_a_parcel_is_delivered_only_once_its_drop_has_finished` fails if the stand
says "moved" at `Go`, and the two tests of a robot that denies a lift fail if "not moved" is believed. Others there cover two berths, a cancel and a retirement during a doubt.
`tests/runtime/test_changes.py` has a change of plan during one, and `tests/runtime/test_agv.py` a refused pick and a cancelled drop of the virtual vehicle.

## Cost
On a quiet machine, one robot carried 12 parcels one by one on a site of three induct stations, with the shipped drivers and a `handling_s` of 1 s.
These are the seconds from each submission: the median parcel, and the range of three runs.

| | before (17072dd) | after (4aa9d66) |
| --- | --- | --- |
| the pick begins (belt wait) | 0.55 to 0.56 | 0.53 to 0.54 |
| it reads `picked_up` | 0.55 to 0.56 | 1.60 to 1.61 |
| the drop begins | 2.11 | 2.09 |
| it reads `delivered` | 2.11 to 2.12 | 3.20 to 3.21 |

- So `picked_up` and `delivered` come one lift and 50 to 90 ms later, and the parcel itself no later.
- A loading takes one more round trip on the dock link, one sync on the vehicle, and one commit of the ledger ([bug 18](18-a-second-pickup-from-an-old-belt-file.md)). On loopback that doesn't show. On slow disks it will.
- A station asks twenty times a second about each transfer under way.
- A task in doubt reads `waiting` or `picked_up`, for up to `give_up_s`. Its parcel can't be cancelled, and waits for one robot though others may be free.
- The interlock's signals have changed, so stations and robots must be upgraded together.

## What was tried and failed
- The first design offered a parcel to any robot once its vehicle had said "not moved". That is point 3 above.
- With the receipt put off until the end of the drop, a rolling restart left a delivered parcel without one in `tests/runtime/test_day.py`. By the logs, robot and eject station had both stopped just after the drop. That is why the deck keeps the last drop.
- A robot that waited behind a failing drop was reported absent, and its parcel ended `carrier_lost` (a fuzz seed with slow transfers). The berth now counts as taken for as long as a vehicle may go on trying.

## Attempt to break it
700 random pairs of the faults of `test_transfers.py` gave no false answer. Nor did real processes that were killed in a pick, on the way or in a drop under the version before this fix, and started under this one.
Two cases that were found by reading did, and are mended (`tests/runtime/test_transfers_with_two_faults.py`):

- A robot died in its drop, and its vehicle was moved and unloaded by hand. The empty deck was taken for the drop, and the task read `delivered`. That now holds only while the vehicle stands at the chute. Elsewhere the task ends `unconfirmed`, even if the drop had been made.
- A `Go` arrived after its eject station had restarted, and after the robot had shown the parcel to the new incarnation. The parcel went down the chute, and read `carrier_lost`. A robot now gives no such proof while its vehicle is held.

A fuzz seed lost only the interlock's signals, for longer than a robot's patience. The eject station ignored the carrier whose drop it was still ordering, so the parcel went to the reject lane. It now answers until the ledger has given the task up.

See also bugs [117](117-a-revoked-robots-doubts-block-a-station.md) and [120](120-a-redirected-parcel-keeps-its-old-label.md).
