# 158. A held carrier finds no berth in which to ask

## How it showed
On an idle site with two induct stations and an unplugged chute, a carrier still had its parcel 1,500 s after the pickup, though its task had ended. That was with three robots and one berth a station, and with ten and two.

## Cause
A robot has a dock link only in a berth, and an empty robot that waits for a parcel keeps its berth.

## Fix
None: this is open. The task has its outcome, and other robots are idle meanwhile.

## Test
`test_a_carrier_gets_away_from_an_unplugged_chute_on_an_idle_site`, an expected failure with three robots.

## Cost
None.

## What was tried and failed
No fix was tried. Idle robots would have to give way to a carrier that they can't see, or the answer would have to come by radio.
