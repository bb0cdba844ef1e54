# 275. While a station is down, its mirrors answer no read of a task that doesn't exist (open)

## How it showed
In the site audit's `no-such-task-at-mirrors`, a station of six answers 429 and then 404 for a barcode, and its five mirrors answer 404. The station is killed.
Each mirror then gave 503 for that barcode, against C16, though a token with only the role `read` still got 404. No answer was wrong. It was the same at 7669aca. At 17072dd the story broke nothing.
The audit had missed it, since it asked for an answer only about saved tasks.

## Cause
integration.md gives the rule: a mirror's 404 settles a write, and so waits for the station's word (bug 142). It waits even if that word was given before.
For a barcode that the station has never denied, C16 and C17 pull against each other.

## Fix
None. The mend that suggests itself gives a wrong answer: see below.

## Test
`test_a_mirror_repeats_the_404_of_its_dead_station` in `tests/induct/test_bare_writes.py`, expected to fail.
`test_but_not_if_the_station_may_be_saving_a_new_submission_behind_a_cut` holds the other side, and any fix has to pass both.

## Cost
None.

## What was tried and failed
A mirror was made to answer 404 if its committed pages of refusals had the barcode. That passed the first test and failed both cases of the second, so it was undone.
A refusal stops only the copies that were sent before it. The client may have submitted the parcel anew since, with a fresh stamp. That request may be on its way, or its row may be on the station's disk alone, and the task is then saved after the mirror's 404, against C17.
A mirror holds and hears the same in those cases as when the station is dead, so no change to the mirrors alone can mend this.

A fix would need two new steps, which were not built. The station would commit a withdrawal of its denial before it writes a row for that barcode. And a mirror would commit a mark that makes the station's stamps stale, and then look for a withdrawal, before it answers.
That puts one more commit before a submission that follows a refusal.

## Why that protocol was not built
It was weighed again against the code, and is neither small nor certain.

- The mark and the withdrawal are ordered only if they are in one row, since only the committed values of one row form a chain. Refusals are digests on pages of 64, which the sequencer alone writes, a whole page at a time.
  So it needs a new kind of row that mirrors write too, with its own join, bound and pruning, and a case in the Spin models.
- A stamp is judged in the station's memory, once, as its request arrives (`induct/request_stamps.py`). A mirror's mark may be committed after that, so the request would have to be judged again after the withdrawal. Stamps would also have to be ordered against marks, across the station's restarts.
- A refusal is also forgotten by age, by count and when disks are lost. Each of those would have to count as a withdrawal.
- It would mend only the reads of barcodes that the station has denied before. Any other barcode would still get 503.

A slip in any of these gives a 404 for a task that is then saved. The 503 is never wrong, and ends when the station is back or retired.

## Why no fix is possible under the present protocol
A third look asked whether any 404 could be given that is never gone back on. Take two runs that are the same until the station falls silent.

1. In the first it dies, and has no row for the barcode.
2. In the second it admits a submission, writes the row to its own disk, and is cut off or killed before a datagram leaves. Later it returns.

The mirrors hold and hear the same in both, for as long as the silence lasts, and no timeout tells them apart. So they give the same answer in both.
In the second, the station's recovery joins the rows of all replicas that answer, its own among them, and the task is saved and carried. It must keep that row, since it can't tell it from one that was committed and whose other copies are on lost or silent disks.
So a 404 in the first run is a 404 for a task that is then carried in the second. A client that took it as final has sent the parcel elsewhere, against C17.

An earlier denial doesn't separate the runs, since a refused barcode may be submitted anew. That is `test_but_not_if_the_station_may_be_saving_a_new_submission_behind_a_cut`.

This does not show that no protocol could do it. One would have to break the second run: either the station commits a notice before it writes any such row, which is the protocol above, and for every barcode doubles the commits of each submission;
or the mirrors commit a mark that makes a returning station discard a row, which is a new way to lose a saved task when disks are lost too. Neither was built, since the 503 is true and ends with the station's return or retirement.
