# 151. An outcome from behind a cut had become false

## How it showed
The far side of a cut ended a task `carrier_lost`. The eject station lost its disk, got a permit from the near side, and crashed as it took the parcel. When the cut healed, the task read `carrier_lost`.
And where the far side had retired a near station, a task that was waiting on that station's belt became undeliverable.

## Cause
An outcome was taken because it had been committed, whatever the near side had done since.

## Fix
Only a delivery is taken for a parcel that has had a permit of which the outcome's row knows nothing. `induct_retired` is not taken for an owner that is in service.

## Test
`test_a_parcel_that_has_had_a_permit_since_is_not_called_lost` and `test_a_station_in_service_is_not_told_that_its_tasks_ended_with_its_retirement` in `tests/ledger/test_salvage.py`.

## Cost
Such a parcel stays `unconfirmed` unless its receipt comes.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.
