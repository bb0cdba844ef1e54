# 470. The last station in service of a larger plan ordered a second pickup after a restore

## How it showed
A tester of the operator's tools wrote off one station of two, and restored the other from a backup. A parcel that had been delivered since was picked up again, though its carrier ran and remembered.
The same happened to a lone station that was restored just as the plan added a second.

## Cause
The roll call of [79](79-a-lone-station-restored-whole.md) was made only if the plan had one induct station. That counts retired stations, and those that have never started.

## Fix
Every station that starts with parcels on its belt calls the roll.

## Test
`test_nor_does_the_last_station_in_service_of_a_larger_plan` in `tests/runtime/test_transfers.py`. Both of the tester's cases were run again.

## Cost
On any site, such a station starts up to 0.25 s later if a robot is silent. A captured robot can claim a parcel that it had been asked to load ([233](233-a-false-answer-to-the-roll-call.md)) on any site too.

## What was tried and failed
Calling the roll only if the disk's generation has one member was thought through. It misses a backup from before the write-off, which the test has as its second case.
