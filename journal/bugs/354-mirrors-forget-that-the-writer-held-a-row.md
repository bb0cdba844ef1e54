# 354. A dead station's mirrors answered 503 about a task that it had just saved

## How it showed
The tester of the core found it, on real processes. One station of three was killed within a second of a 201. Its mirrors answered 503 about that task, and about its list, for as long as it was down.
So did three mirrors of six, if the other two died with the station.

## Cause
A writer announces a commit a second later. A mirror that was never told sent the row round itself, but began its count of the holders anew. It forgot that the writer had held that very value, and those that were left were one too few.

## Fix
A replica that takes a row up keeps the holders that it knows of. A value is committed once a quorum *has held* it in one generation, so this is the count that the writer would have made.
A mirror that had the row from another mirror can't count the writer. So it asks again every 3 s, and a replica that is sent a value which it knows to be committed announces that.

## Test
The first two tests of `tests/induct/test_unannounced_commits.py`, which were seen to fail without the fix. The tester's script passes, on three stations and on six.

## Cost
While a ledger can't commit, each row that is in doubt is sent to each living replica every 3 s.

## What was tried and failed
Nothing. A value that the mirrors write after the station's death still gives 503, which is [385](385-mirrors-hold-a-change-that-they-cannot-commit.md).

## Attempt to break it
A second tester ran 14,000 requests through 92 kills on three and six stations. No answer was undone.
