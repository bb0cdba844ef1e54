# 11. An old copy of a station answers 404, and hands out a cancelled parcel

## How it showed
A station lost its wire, and a spare took over. Clients and robots then reached the old copy. It answered 404 for a task that the spare had saved, and handed out a parcel that the spare had cancelled.

## Cause
The owner took its own word that it had no such task. And a handover waits for no mirror.

## Fix
A 404, a repeat, and a read of the newest attempt need a read quorum, by the path of [5](05-a-mirrors-list-omits-saved-tasks.md), and the old copy has none.

A loading waits for the ledger to commit the carrier ([18](18-a-second-pickup-from-an-old-belt-file.md)), which the old copy can't have. With real processes, it loaded nothing in 45 s.
A belt with a scanner used to be let off that, so two computers that drove one could load a parcel while its cancel was being committed. Now a real station refuses to start with such a belt ([83](83-no-sensor-and-no-belt.md)).

## Test
`TestOldCopy` in `tests/induct/test_quorum_read.py`. `test_it_denies_no_saved_task` fails without the fix. `test_the_belt_has_no_cancelled_parcel_left_for_it` looks at the belt in the instant of the cancel's 200. It replaces a test that passed only because it had taught its belt to refuse.
`test_an_old_copy_off_the_wire_loads_nothing_from_a_stand_in_belt` is in `tests/runtime/test_transfers.py`. The two tests after it have the cancel, and the refusal to start.

## Cost
A station without a read quorum answers 503 where it said 404. It tells a final outcome only if the request names the attempt.

## What was tried and failed
Half of a lease was tried: load only while the ledger is in touch with a quorum. That alone closed nothing, since an idle station takes up to 7 s to notice a cut.
The other half was not built. A successor would have to refuse cancels and redirects for that long after every start, and a station that is merely cut off would stop loading.
And it would still leave the case open: the old copy may be paused between looking at its lease and ordering the belt.

## Attempt to break it
The random clients of [28](28-answers-go-back.md) got no wrong answer from a station that was retired behind a cut. An only mirror gave some: see [112](112-a-written-off-mirror-answers-alone.md). Two copies at once were not tried again.
