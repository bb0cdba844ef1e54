# 425. After a call-off, a lone station on an old `state/` ordered a second pickup

## How it showed
A tester found it on real processes. A full disk had a loading called off, and another robot then delivered the parcel. The station was restored from a backup that had been made while the first loading was held, and the first robot picked again.

## Cause
The fix of [350](350-a-split-gave-up-a-parcel-on-the-belt.md). The roll call of [79](79-a-lone-station-restored-whole.md) was compared only with the waiting parcels, since a loading in doubt used to stay with its robot.

## Fix
It is compared with the loadings in doubt too. If another robot has picked the parcel, and the listed one has not, the doubt passes to that robot, under a hold that starts no lift.
What the roll call shows now also counts if the belt's file can't be written. Before, such a parcel went back on offer.

If the carrier doesn't answer the roll call, that is still bug 79.

## Test
`test_a_lone_station_on_files_from_before_a_call_off_orders_no_second_pickup` in `tests/runtime/test_held_loadings.py`. It fails without the fix, and the tester's script passes.

## Cost
A lone station whose belt has only loadings in doubt starts up to 0.25 s later too. A captured robot whose loading was called off can claim that parcel at a restart, unless the next robot says that it has picked it. The task then ends `unconfirmed`.

## What was tried and failed
Nothing failed.
