# 1155. Filtered lists stop a station from saving

## How it showed

The tester of stress found it. With 17,500 ended tasks, twenty readers of `?destination=YORK` made every submission get 503.

## Cause

A list worked out the status of every row before it filtered, on the station's only logic thread.

## Fix

The filters that a row can answer are applied to rows first, so a status is worked out only for open tasks and for those that are listed.

## Test

`test_a_list_works_out_no_status_of_a_task_that_its_filter_leaves_out` in `tests/induct/test_lists_and_counts.py`.

## Cost

None. On real processes such a list of 17,500 rows took 0.02 s, against the 0.24 s that the tester had measured. A list that matches nothing still looks at every row, so enough readers of a large ledger can still slow a station.

## What was tried and failed

Nothing.
