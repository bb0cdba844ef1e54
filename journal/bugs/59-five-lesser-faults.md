# 59. Five lesser faults

## How it showed
A station with a full disk ignored SIGTERM. With 40 stations out of reach, a call with a patience of 10 s took 200 s. A damaged `site.plan` stopped a node whose disk had a good one. `write_file` never synced. A robot's files took 2.1 MB, against a bound of 1.2 MB.

## Cause
Each handover that failed put SIGTERM off anew. The client looked at its patience only after it had tried every station. The plan file was read before the disk. The bound counted one log, and a robot has two.

## Fix
Once SIGTERM has come, nothing puts it off further. A call tries no further station 15 s after its patience has ended, and one that any station can answer asks the silent ones last. A node falls back on its disk's plan, with a warning.
`write_file` syncs the file before the rename, and the folder after it. Each log is half as long.

## Test
Three in `tests/runtime/test_troubled_machines.py`, and one each in `tests/client/test_patience.py` and `tests/admin/test_recovering_a_site.py`, which were expected failures until this fix. `test_transfers_that_keep_beginning_do_not_put_sigterm_off` and `test_a_repeated_call_goes_on_to_the_stations_for_which_there_was_no_time` are new.

## Cost
With the default patience, a read gives up after six silent stations. A log is copied into its file twice as often. Each file that a command writes takes two syncs.

## What was tried and failed
Nothing.

## Attempt to break it
A damaged `site.plan` revived a token ([166](166-a-damaged-plan-file-revives-a-token.md)), and SIGTERM did not stop a container's first process ([168](168-sigterm-spares-a-containers-first-process.md)).
