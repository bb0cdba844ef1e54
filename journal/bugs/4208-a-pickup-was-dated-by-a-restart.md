# 4208. A pickup was dated by a restart

## How it showed
The tester of the core killed a station in a lift, and started it 30 s later. The task's `picked_up_at` was the time of that start.

## Cause
A station dates a pickup when it learns of it, also for a loading that it has found in doubt at its start.

## Fix
The row of such a loading is marked by its `lift_ms`, and clients are shown no time. The row keeps the time, since it also says that the vehicle has told of its lift, and forecasts go by it. At level 1 the row can't be marked, and the old answer remains.

## Test
`test_a_pickup_that_its_station_has_missed_is_not_dated_by_the_restart` in `tests/induct/test_what_a_task_tells.py`.

## Cost
The time is also null if the station was back before the lift had ended.
