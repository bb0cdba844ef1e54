# 1189. A retired station's parcels are in no count

## How it showed

The tester of the plans found it. A retired station's four parcels all missed their cutoffs, and no metric moved.

## Cause

Every count is to cover all tasks. A station counted only its own ledger.

## Fix

It also counts the ledgers that it has inherited: their carried parcels, their open tasks, and the outcomes that it has numbered itself. The deliveries by chute and by destination are still those of its own parcels.

## Test

`test_a_retired_station_s_tasks_are_counted_by_its_heir_and_none_twice` in `tests/runtime/test_operations_metrics.py`.

## Cost

None without a retired station.

## What was tried and failed

Nothing.
