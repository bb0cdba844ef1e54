# 279. A bench robot that restarts in a long split of the wire rejects its parcel

The audit found it at the same time, as [274](274-a-bench-robot-rejects-a-good-parcel.md).

## How it showed
On the fake site, with a patience of 30 s, a robot waited at a chute that answered it but could reach no ledger. Restarted after 5 s or 20 s, it delivered its parcel. After 40 s or 100 s it rejected it, and the task ended `carrier_lost`.

## Cause
The mend of [179](179-an-old-deck-file-after-a-reject.md) believes a bench's file for `eject_patience_s` after the pick. In a split a robot waits for longer than that.

## Fix
That of 274.

## Test
`test_a_robot_that_restarts_in_a_long_split_of_the_wire_delivers_its_parcel` in `tests/runtime/test_bench_vehicle.py` fails without it.

## Cost
See 274.

## What was tried and failed
Nothing was tried in code. The file's time could be renewed whenever the chute answers, which needs a new call on the `Vehicle` port.
But a robot that hears on a trip that its task has ended rejects the parcel while the chute still answers, so a renewed file could be from before a reject.
