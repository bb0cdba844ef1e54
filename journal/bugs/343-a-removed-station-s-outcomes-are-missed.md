# 343. The client missed a removed station's outcomes if the others were silent as it started

## How it showed
The tester of clients and connectors found it, on real processes. With the stations paused for 3 s, `outcomes(follow=False)` gave three outcomes of four, and no error.

## Cause
The client learns of removed stations by asking the others which ledgers they hold. It asked once, and took silence for none.

## Fix
A survey is whole only if some station serves, and fewer than four are silent or catching up: a ledger is on at least four, or on all. The stream asks until it is, or raises `Unknown`. `find` lists "any station that was removed" as unanswered.

## Test
`test_a_removed_station_is_not_missed_because_its_holders_were_silent_for_a_moment` in `tests/client/test_unknown_writes.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
While four or more induct stations are down, `skerry cancel` and `redirect` need `--induct`.

## What was tried and failed
Nothing.
