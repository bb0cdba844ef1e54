# 181. A write that waits for room stops every read

## How it showed
On fake sites of 1, 2, 3 and 6 stations, the station's disk, its mirrors' or all were full, and one task was cancelled. Reads of another task then got 503 until there was room.

## Cause
A replica with anything unwritten neither asked nor answered a probe, so that it could not vouch for a row that was on no disk.

## Fix
A probe is about one row. It is asked, answered and counted if that row and the ledger's metadata are on the disk.

## Test
`test_a_write_that_waits_for_room_holds_up_only_the_reads_of_its_own_task` in `tests/induct/test_quorum_read.py`, seen to fail without the fix. The test after it holds that probes commit no row that is on no disk.

## Cost
None that was seen.

## What was tried and failed
Three kinds of 503 are left, and are within the promise that a full disk gives 503 until there is room:

- The task that is being changed, and lists. A write that failed may have reached the disk, so it may yet be committed.
- Reads that need a replica whose header or promise is unwritten, since every message carries the header.
- A replica that has restarted. Its disk may be an old one, and it finds out only by joining a generation, which takes a promise on that disk. Its mirrors answer meanwhile
  (`test_a_station_that_restarts_with_a_full_disk_says_so_and_its_mirrors_answer`).
