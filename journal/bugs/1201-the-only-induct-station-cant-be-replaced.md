# 1201. The only induct station can't be replaced

## How it showed

The tester of the operator's tools found it. After `plan remove` of the only induct station, `plan add induct` said that the map has none.

## Cause

The new station's place was checked on the map without it, by the rules for a finished map.

## Fix

If the map has no station of that kind, it is checked with the new one drawn in.

## Test

`test_an_induct_station_can_be_added_after_the_last_was_removed` in `tests/admin/test_true_exit_status.py`.

## Cost

None.

## What was tried and failed

Nothing.
