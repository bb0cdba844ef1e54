# 508. A dock link with 0.07 s of delay each way moved no parcel

## How it showed
A tester found it on real processes. Nothing was loaded or unloaded, and with short timers tasks ended `no_robot` and `carrier_lost`.

## Cause
A `Held` takes two round trips under one nonce, and the station made a new nonce every 0.25 s. It also remembered only one unanswered `Ask`, so an eject station that asked two carriers by turns dropped the answers of both.

## Fix
The station keeps an unanswered `Ask` for each robot, and gives each of its two round trips 2 s. A `Held` that it accepts is thus under 2 s old, of a hold that lasts 3 s.
It blocks for 0.25 s on the first try only, as before. An answer that comes during a call to another robot is kept, but acted on only in that robot's own turn, so that an eject station has always checked its permit first.

A vehicle has 2 s to confirm a parcel that has had a call-off. That doesn't go on doubling, since an old `Confirmed` would bring [507](507-paused-while-waiting-for-confirmed.md) back.

## Test
`test_a_slow_dock_link_costs_only_time` in `tests/runtime/test_held_loadings.py`, and the test after it, fail without the fix. The tester's script passes.

## Cost
With a round trip of over 1 s, each parcel's first loading is called off. A silent robot holds a parcel's later loadings up for 2 s, not 1 s.

## What is left
A round trip of 2 s or more, which is [510](510-a-very-slow-dock-link.md).

## What was tried and failed
Nothing failed.
