# 05. A mirror's list leaves out saved tasks

## How it showed
A mirror missed 2 s of the wire, and then its station died. For as long as the station was down, the mirror listed no new task, and listed a cancelled one as waiting. `plan apply` believed it, and removed a station with parcels on its belt.

## Cause
Each route decided for itself whether to ask a quorum, and the list asked none. Only a row's writer sends it again, so a mirror that has missed a row can lag for good.

## Fix
Every answer about tasks now leaves through `RequestHandler._answer`, which holds it back until `Evidence` supports it (`induct/quorum_read.py`). A list waits for a round of read repair (`ledger/read_repair.py`):
the replica compares digests of all its rows with a read quorum's, by the same transfer that a change of generation uses, and commits what differs. Without that, or while the ledger is `lost`, the answer is 503, and `plan apply` refuses.

## Test
`TestLists` in `tests/induct/test_quorum_read.py`. Three of its four tests fail without the fix; the fourth holds what an only mirror could already do.

## Cost
Two new messages on the wire, `Compare` and `Compared`. A list takes a round trip to two peers, and each of the three hashes its rows again if they have changed. It gets 503 without a read quorum, while a change that it would show can't be committed, and while the ledger is `lost`.

## What was tried and failed
A sketch refused the list only while the mirror was out of touch with the others. It was not taken: a mirror that lags is in touch.

## Attempt to break it
The random clients of [28](28-answers-go-back.md) found no list that left out a saved task. With one or two of six dead, paused, deaf or on full disks, and 60 submissions a second, every read, list and stream was answered.
An only mirror still answered without a quorum: see [112](112-a-written-off-mirror-answers-alone.md).
