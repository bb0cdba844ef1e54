# 1191. Gauges see only 500 open tasks

## How it showed

The tester of stress found it. With 501 parcels on a belt, the one that was past its cutoff was in no gauge.

## Cause

The gauges read one page.

## Fix

They read every open task.

## Test

`test_the_gauges_see_more_than_a_page_of_open_tasks` in `tests/runtime/test_operations_metrics.py`.

## Cost

A scrape takes time in proportion to the open tasks, beyond 500 too.

## What was tried and failed

Nothing.
