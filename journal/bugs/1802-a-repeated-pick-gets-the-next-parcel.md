# 1802. A repeated pick got a stand's next parcel, and read `delivered`

## How it showed
A developer followed up a suspicion on virtual time. A vehicle with a load sensor failed its pick at a first-in, first-out stand with no controller, and the parcel fell to the floor. The pick was ordered again, and got the next parcel. The fallen one read `delivered`. It has not been run on real processes.

## Cause
A failed pick is ordered again if `loads` is empty. That shows that the parcel is not aboard, but not that it is still on the stand. If it is not, every later pick gets the next task's parcel too.

## Fix
No sensor counts for a parcel that may be another. The driver names a pick that has failed with nothing aboard. If the stand goes by order alone, the robot writes that down before the repeat, and adds `MISTAKABLE` to all its evidence of that parcel.
The station gives the same mark to each task that was saved before a marked parcel had left the stand. It commits that with the carrier, and works it out from the ledger alone, so no lost file can lose it. A marked task never reads `picked_up`, and ends `unconfirmed`.
The marks end when the stand runs empty: had it lost a parcel, its last pick would have failed too.

The parcels still go down the wrong chutes, which is [1920](1920-a-stand-that-has-lost-a-parcel-goes-on.md). And a parcel that is put on an empty stand seconds before its task is saved can hide the loss from that last pick.

## Test
`tests/vehicles/test_retried_picks.py`, also with a restart of the robot or the station at five moments.

## Cost
At such a stand, a failed pick that has moved nothing now ends sound parcels `unconfirmed`: its own, and all until the stand has run empty. A pick that a robot's restart has cancelled counts as failed.
Each loading at a first-in, first-out belt with no sensor goes through the marked rows, which the ledger's index lists, latest first. Going through all rows took 135 ms at 262,144, and was not kept.

## What was tried and failed
The marks have since been replaced by [a stop of the stand](../2140-a-blind-stand-stops.md).
