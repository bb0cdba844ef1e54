# 20. Tasks end `eject_down` though their chute works

## How it showed
Only the path between one induct station and one eject station was cut. The chute went on taking parcels, and those on that one belt were given up.

## Cause
The sequencer judged an eject station by its own questions alone.

## Fix
Once a question has gone unanswered, the sequencer also puts its `Inquiry` and `Void` by way of each mirror (`RelayQuestion`), and the mirror passes the answer back (`RelayedAnswer`). It counts like a direct one.
Unload permits and receipts already went to the mirrors.

## Test
`test_no_parcel_ends_eject_down_while_the_mirrors_reach_its_chute` and `test_a_lost_parcel_is_voided_by_way_of_the_one_mirror_that_reaches_its_chute`. Both were seen to fail without the fix.

## Cost
Two new wire messages. A silent eject station costs ten more datagrams every 4 s for each ledger that has had a task for it.

## What was tried and failed
Nothing. The ten pings a second that catch a brief return are not relayed, so behind a cut path a station that is up for under 4 s at a time may be missed.

## Attempt to break it
The path was cut one way only, for all but a newly chosen mirror, and for all but a mirror that itself reached only the sequencer. The shipped drivers were run behind a cut path, and an eject station's key sent answers of the largest size to be relayed. Nothing was found.
