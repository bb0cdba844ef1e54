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
