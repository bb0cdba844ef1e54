# 1624. `keys rotate --now` exited with 0 though a station lacked it

## How it showed
The tester of the plan's fixes ran it while an induct station was paused.

## Cause
Status 0 means done, but the end of the radio's key did not count as a revocation.

## Fix
It does (`takes_away`).

## Test
`test_ending_the_radio_key_is_done_only_once_the_stations_have_that`, which fails without the fix.

## Cost
On a site that has never started, the command needs `--accept never-started`, as `keys revoke` does.
