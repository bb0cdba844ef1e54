# 11. An old copy of a station answers 404, and hands out a cancelled parcel

## How it showed
A station lost its wire, and a spare took over. Clients and robots then reached the old copy. It answered 404 for a task that the spare had saved, and handed out a parcel that the spare had cancelled.

## Cause
The owner took its own word that it had no such task. And a handover waits for no mirror.

## Fix
**Only the answers are fixed.** A 404, a repeat, and a read of the newest attempt need a read quorum, by the path of [5](05-a-mirrors-list-omits-saved-tasks.md), and the old copy has none. It still hands out the cancelled parcel.

## Test
`TestOldCopy` in `tests/induct/test_quorum_read.py`. `test_it_denies_no_saved_task` fails without the fix. `test_it_hands_out_no_cancelled_parcel` is expected to fail.

## Cost
A station without a read quorum answers 503 where it said 404. It tells a final outcome only if the request names the attempt.

## What was tried and failed
Nothing was tried for the handover. It needs a lease that a successor waits out, and a station that is merely cut off would then stop loading.

## Attempt to break it
The random clients of [28](28-answers-go-back.md) got no wrong answer from a station that was retired behind a cut. An only mirror gave some: see [112](112-a-written-off-mirror-answers-alone.md). Two copies at once were not tried again.
