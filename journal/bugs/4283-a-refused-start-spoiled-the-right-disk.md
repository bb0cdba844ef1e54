# 4283. A refused start spoiled the right disk

## How it showed
The tester of the ledger started a station once on another node's disk, which it refused. On its own disk it then said `lost`.

## Cause
The start was counted as the disk was opened, before anything had checked its label.

## Fix
A start counts with its first change, which follows that check. A disk that has a mark is not written before then either, so another station's disk is not marked as a copy.

## Test
`test_a_start_that_is_refused_another_station_s_disk_spoils_neither_disk`.

## Cost
None was found.

## What is left
The tester once saw a disk that was replaced under 0.5.0 say `lost` again at the upgrade. That release counts no starts, so its disk can't be told from one that is older than the note.
