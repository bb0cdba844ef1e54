# 167. A drain hides a station's other trouble

## How it showed
`skerry status` said "Nothing is wrong" and exited with 0 for a drained station that was `lost`. So it did for a drained one of three whose disk was full, while no station could save.

## Cause
A drained station was excused from being ready, whatever the reason. And it did not ask its disk.

## Fix
It is excused only if the drain is the reason that it gives, and it gives a full disk first.

## Test
`test_a_drain_hides_no_other_trouble_of_its_station` in `tests/client/test_status_poller.py`, and `test_a_drained_station_says_that_its_disk_is_full` in `tests/induct/test_quorum_read.py`.

## Cost
A drained station that is catching up is listed as a problem.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.
