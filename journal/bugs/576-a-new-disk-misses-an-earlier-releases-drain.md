# 576. A station that was drained under commit 17072dd saved tasks after its disk was replaced

## How it showed
A tester of the operator's tools found it, on real processes, after an upgrade by the runbook. With two stations and 15% of the datagrams lost, the drained station answered 201 after 3 replacements of 15.

## Cause
That release kept a station's drain among the service states, and not in its ledger. A station on a new disk served before it had those back.

## Fix
That of [575](575-a-new-disk-loads-a-drained-robot.md).

## Test
`test_a_station_that_it_drained_takes_no_task_on_a_new_disk` in `tests/induct/test_earlier_release.py`, which was seen to fail without the fix. The tester's script passes.

## Cost
See 575.

## What was tried and failed
Nothing.
