# 66. Chargers as the fleet's reserve

**Problem.** At peak about 50 of Hallbrook's 600 robots must be charging at any time, out of roughly 110 that are not driving. If they are simply
out of service, half the slack is gone. And a robot has to decide with no centre, sometimes with no radio, and never run flat.

**Two layers.** The guard is safety, and uses only the map and the robot's own charge. It assumes the farthest eject station, because a dock gives its
oldest parcel to whoever comes. The rest is economy: a charger is one more option in the rebalancer, worth its station's value for arriving a short stay
later, plus the price of the charge gained. That one formula sends spare robots to free chargers, and calls them back when a shortage in the next few
seconds is worth more than the charge. It needs no rule for rushes, and chargers need not stand beside stations, though we measured only floors where they do.

**The price** depends on the robot's own charge, and on nothing else. Central steers its price by the fleet's mean charge ([62](62-central-charges.md)). We could
have put a charge in each intent and done the same, but a price that falls with one's own charge closes the same loop with nothing to agree on.
Its level was searched for on real-peak and shift together, with a penalty on real-peak for losing charge. It is a trade (model of [64](64-intents.md), real-peak, 16 seeds):

| | mean wait | p99 | change in mean charge |
| --- | --- | --- | --- |
| price 0.35 | 1.28 s | 13.4 s | -1.3 points |
| price 0.5 | 1.44 | 13.8 | -0.9 |
| price 0.5, and robots on chargers not counted by others | 1.30 | 13.9 | -1.0 |
| price 0.5, and no hysteresis between dock and charger | 1.50 | 13.9 | -1.2, and 55% more intents |
| **price 0.6** (and other small changes) | 1.53 | 13.9 | -0.7 |
| the same, with the charge hardly discounted for the drive to it | 1.88 | 15.0 | -1.2 |
| the same, with no batteries at all | 0.84 | 11.6 | |

We expected charging to be the main cause of the tail. It is not: the price moves the mean wait, by the four seconds from charger to dock, and leaves the p99
almost alone. We also expected a large bonus for reaching a free charger to fill the chargers. It emptied them, since robots took them from each other and
spent their time plugging in (2.6 stays begun a second against 0.6, and 37 robots charging against 41).

Counting the robots on chargers as their station's supply shows no gain on Hallbrook. We left it in for lack of time to confirm its removal in sim; it is the first rule to try deleting.

**A dead robot on a charger** says nothing, so its intent expires and the charger looks free. The first to arrive advertises it as unusable for ten minutes.
A robot that is only mute looks the same, so a robot that finds its own charger so marked, or starts on one, withdraws the mark.
`tests/auction/test_charging.py` tells these stories, and `tests/sim/test_real_floor.py` runs a fleet through several batteries full, with crashes and with no radio.

**On fresh seeds** (sim, the commit named in [65](65-scarcity.md)). On real-peak, seeds 301-308, no robot ran flat, and the mean charge fell by 0.7 points, but by 1.4 on the worst seed, and by 1.3 in a run
of real processes. So the limit of one point holds only when pooled. On shift.toml, seeds 301-304, none ran flat, the least charge was 15%, nothing was refused, and belt wait
p99 was 23.7 s (mean 2.03 s), against central's 19.1 s on other seeds.

**A wrong guess.** We tested the guard for safety and not for progress. With batteries of 100 s, about one fuzzed case in 500 left a parcel on its belt for ever, because robots
idled with too little charge for that dock, or went back and forth to a charger.

## A higher price, tried and taken back
As real processes the fleet's charge fell by 1.2 points on average over four seeds of real-peak, and by 2.7 on the busiest. We raised the price from 0.6 to 0.8 ("Price charging higher").
A story test then failed: a robot at 80% stayed on its charger while a parcel had waited half a minute at a far dock. That is the wrong trade, so the price is 0.6 again.
A price that follows the fleet's mean charge, as the stations see it, is the thing to try next.
