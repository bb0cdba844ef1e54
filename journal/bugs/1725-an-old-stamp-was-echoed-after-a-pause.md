# 1725. An old stamp was echoed after a pause

## How it showed
A campaign found it, with seed 743998 at commit 5e405653. One of three stations restarted while the other two were paused. A ledger then answered 503 for 25 s after the last fault.

## Cause
A station that wakes from a pause takes no stamp from the packets that have waited. But it went on echoing the one from before the pause, which was of its peer's earlier clock.
The peer took those echoes for round trips of 4 s, and so waited for half a minute before it proposed a generation.

## Fix
A packet whose stamp is not taken also ends the echo of the one before.

## Test
`test_a_station_that_wakes_echoes_no_stamp_of_a_peer_that_has_restarted` fails without the fix.

## Cost
For 0.1 s after a pause, the answers to the waiting packets measure nothing.

## What was tried and failed
Nothing failed.
