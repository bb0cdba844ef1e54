# 292. Two dead stations let a revoked token look at the console

## How it showed
With the console's own token revoked and the first two stations dead, a visitor's revoked token was still let in, though a third station refused it.

## Cause
No station counts as answering once the console's token is revoked. It then asked only the first two, and took their silence for an outage.

## Fix
It asks the stations that answered their last request in any way, and the first two only if there are none.

## Test
`test_nor_do_two_dead_stations_pass_for_an_outage_once_the_console_s_own_token_is_revoked` in `tests/console/test_visitors.py` fails without the fix.

## Cost
None.

## What was tried and failed
Nothing was run. Asking every station would take 5 s for each in a true outage.

## Attempt to break it
With the real transport, two dead addresses and a third that answered 401, the token was refused.
