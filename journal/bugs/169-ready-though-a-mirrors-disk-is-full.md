# 169. A station is ready though a mirror that it needs has a full disk

## How it showed
On an idle site of three, one disk had been full for 15 s. Another station's `/readyz` was 200, and its next submission got 503.

## Cause
A heartbeat leaves a mirror nothing to write, so it answered.

## Fix
A replica answers only while its disk is writable. Reads' probes are answered as before.

## Test
`test_a_station_is_not_ready_while_an_idle_mirror_that_it_needs_has_a_full_disk` in `tests/induct/test_quorum_read.py`.

## Cost
An idle station that has peers now syncs an empty commit about every 5 s, also if nobody asks how it is. It changes no entry.

## What was tried and failed
Withholding the answer to probes changed nothing, since a heartbeat is no probe. Ignoring replies too made a station with a full disk answer 503 to its own reads.

## Attempt to break it
Run on the fake site: 2, 3 and 6 stations, with some or all disks full for a minute, with and without a short cut, under reads, and then emptied. No answer was wrong, and a task was saved within a second of there being room.
But [reads got 503 when every disk was full](173-no-reads-while-every-disk-is-full.md), and [a read made the station ready again](174-a-read-hides-a-mirrors-full-disk.md). Both are mended. No real disk was filled. By the code, an idle one can take 5 s more to notice that it has room.
