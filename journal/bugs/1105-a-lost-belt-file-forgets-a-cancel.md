# 1105. A lost belt's file forgot a cancel

## How it showed
The tester of the chutes cancelled a parcel in the middle of a first-in, first-out belt with no scanner, and restarted its station with an empty disk. That parcel was carried for the next task, and each one behind it went down the wrong chute.

## Cause
The rule is that what a client was told outlives any one file. Only the belt's file knew that the parcel still stood in line. At a start, the ledger put back only open tasks.

## Fix
At a start the station also lists every task that has ended on the belt since the last one that was loaded, unless the belt's file knows it. They take their places by serial among the open ones, and are diverted in their turn. A diversion names its parcel, so one that was already made does nothing.
No such row is pruned while its parcel stands in line with no scanner to show it. The same path takes a task that is cancelled before its parcel could be admitted. The fuzzer's seeds from 140,000,000 lose belts' files.

## Test
`tests/transfer/test_lost_belt_file.py`, with an empty file and with each older one.

## Cost
One pass over the rows at a start. After a lost file, some diversions are ordered a second time. While such a line stands, later outcomes are not pruned either.

## What was tried and failed
Nothing failed.
