# 510. A dock link whose round trip takes 2 s or more moves no parcel

It is fixed for round trips under 2.9 s, and is [open](../../README.md#known-issues) for longer ones.

## How it showed
It is what is left of [508](508-a-slow-dock-link.md).

## Cause
The station gives each round trip 2 s, because a vehicle's hold and its ticket last only 3 s.

## Fix
The station's waits now follow the measured round trip, as far as the life of a hold allows ([4500](../4500-stations-sleep-through-transfers.md)). For more, both ends would have to lengthen their times together, which changes the interlock.

## Test
`test_even_if_its_round_trip_takes_over_two_seconds` in `tests/runtime/test_held_loadings.py` passes with 2.2, 2.5 and 2.8 s. The one for over three seconds is expected to fail.

## Cost
After a late answer, a station waits up to 3 s for a dead robot before it tries another, for its next four transfers.

## What was tried and failed
Longer fixed times were tried on that test's site, for 120 s each. Neither was kept.

| times | round trips that delivered | and that didn't |
| --- | --- | --- |
| as they are | 1.8 s | 2.2, 3.2 and 5 s |
| the station waits 2.8 s for each round trip | 1.8 and 2.2 s | 3.2 and 5 s |
| those waits, the hold and the ticket are all three times as long | all four | |

The second would pass the test, but it only moves the limit, and leaves 0.2 s of a hold. The third makes a vehicle stand for 9 s after each unused hold on every site, and `QUIET_S`, on which a withdrawal's safety rests, would have to grow by 12 s.
A fix should have the two ends agree on these times for each transfer, from the round trip that `dock_delays.py` measures.

## Why it stays
The limit can be moved, but not removed. A belt may withdraw a loading only because it knows the longest time after which an unheard vehicle could still begin its pick, and that time is made of the ticket's life and the hold's.
Times that the two ends agree on would each need a bound too, and would have to be in the belt's file, since a restarted station must wait as long. That is a second rule for the safety of every withdrawal, for the sake of a link that is broken anyway.
Such a link loses no parcel, and `skerry status` names it from 1 s on.
