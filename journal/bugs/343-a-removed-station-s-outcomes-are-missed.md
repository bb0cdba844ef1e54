# 343. The client missed a removed station's outcomes if the others were silent as it started

## How it showed
The tester of clients and connectors found it, on real processes. With the stations paused for 3 s, `outcomes(follow=False)` gave three outcomes of four, and no error.

## Cause
The client learns of removed stations by asking the others which ledgers they hold. It asked once, and took silence for none.

## Fix
A survey is whole only if some station serves, and too few are silent or catching up to hold a ledger among themselves: fewer than its replicas, and fewer than four. The stream asks until it is, or raises `Unknown`. `find` lists "any station that was removed" as unanswered.

## Test
`test_a_removed_station_is_not_missed_because_its_holders_were_silent_for_a_moment` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
While four induct stations are down, or three on three hosts, `skerry cancel` and `redirect` need `--induct`.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester showed on real processes that the first fix took every ledger to be on four stations. On three hosts it is on three. The size is now read from the answers (`test_three_silent_stations_may_hold_a_whole_ledger_if_ledgers_are_that_small`).
