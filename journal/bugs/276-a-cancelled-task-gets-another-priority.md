# 276. A cancelled task gets another priority

## How it showed
In the site audit's `rival-clients`, with seed 603 and three stations. A cancel and a change of priority were under way at once. A mirror told the task as `cancelled` with priority 1.
Then the change to 5 got 200, and every later answer had `cancelled` with priority 5. That breaks C8 and C16. The state and its time never changed.

## Cause
`set_priority` in `induct/intake.py` didn't ask whether the row is open, as `set_route` does. So it took the change while the cancel was written and not yet known to be committed. The test fails at 7669aca too.

## Fix
It asks now. Such a change gets 409 once the cancel is committed.

## Test
`test_a_cancelled_task_keeps_the_priority_that_a_mirror_has_told` in `tests/induct/test_quorum_read.py`, which was an expected failure until this fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
In 896 random races with a cancel, a pickup or `no_robot`, on one to six stations, some with a slow or briefly cut wire, every answer was a true 200 or 409. A loading that comes to nothing is [300](300-a-change-during-a-loading.md).
