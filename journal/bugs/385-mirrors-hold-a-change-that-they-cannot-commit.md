# 385. Mirrors answer 503 about a change that they can't commit

## How it showed
While [354](354-mirrors-forget-that-the-writer-held-a-row.md) was mended, on the fake site. One station of three dies while a robot carries its parcel. The robot comes to the chute, and a mirror writes its permit.
From then on both mirrors answer 503 about that task and about the list, though promise 1 says that they answer reads. Three mirrors of six are in the same position.

## Cause
They are a read quorum, but no commit quorum, and hold a value that they have never seen the station hold.

## Fix
None is possible while these quorums stand and no answer may go back. Take two histories that are the same to the mirrors.

1. The station died before the permit was written. The permit is not committed, and never will be without the station. If the mirrors show it, a later generation may drop it.
2. The station got the row from both mirrors, so it knew the value to be committed, and showed it to a client. It died before any reply of its own arrived. If the mirrors show the earlier value, they go back on that answer.

Each of the two values is wrong in one history, so only 503 is right in both. A commit on two of three would end this, but it loses saved tasks ([10](10-two-old-disks-of-three.md)).

## Test
`test_its_mirrors_tell_of_a_task_whose_carrier_has_since_come_to_the_chute` in `tests/induct/test_unannounced_commits.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
The fix of 354 does not reach it. Mirrors could write no permit while they know the station to be silent. That would make it rarer, but they learn of the silence only by asking, and it was not built.

## Later

[Entry 107](../107-permits-and-silent-grants.md) mended it.
