# 2320. A station whose disk hangs stops bidding when a plan arrives

## How it showed
The site audit's `fifo-under-faults`, seed 1, failed B5 and B6. One station's syncs hung while the operator applied a plan. Its view then stood still until it was killed, and differed from the others' for 7.1 s. Version 0.4.0 (57012377) fails the same story in the same way. No answer was wrong.

## Cause
A station's commits go through a thread (`model/write_behind.py`), except for a new plan and its vote on one. The logic writes those itself (`LabelledDisk.keep` and `keep_ballots`), and so waits for the disk as if it were paused.

## Why it is still open
A vote must not be sent before it is synced, and no entry may reach the disk before the plan under which it was written. So the vote and the adoption would both have to wait at the gate, which changes how plans are agreed. The fault takes a hanging disk and a new plan at once, and only wastes drives.

## Test
`tests/site_plan/test_hanging_disk.py` is marked as a known issue. Without a new plan the same test passes.
