# 214. Capable robots stand by

**Problem.** With a tenth of the parcels oversize and a fifth of the robots able to take them, those parcels should wait at most twice as long as the others, at the p99.
Left to chance, about 25 capable robots are idle along 500 s of wall, so the nearest is over half a minute away once in a hundred times.

| model of [212](212-where-the-long-waits-come-from.md), real-peak, 6 seeds | others' p99 | oversize p99 |
| --- | --- | --- |
| rebalancing ignores requirements, and nobody bids | 8.6 s | 217 s |
| a second queue, served by every capable robot that is bound for the dock | 8.4 | 38 |
| only robots on chargers count for parcels that have yet to come | 10.0 | 30 |
| robots may also stand by, and oversize waiting counts once | 10.1 | 30 |
| **it counts twice** | **12.7** | **21** |
| it counts four times | 15.1 | 19 |

The second row fails because a capable robot at a dock leaves with an ordinary parcel within seconds. More weight did not help it.
On sort-peak, which has more robots to spare, a weight of three gave 13.7 and 21 s.

So the aim is bought: about 17 robots stand by, and at peak the others' p99 rises by half. The weight is 5 times the chance that none of three robots is capable, which is 2.6 here, and nothing in a fleet where all are.

We did not let a station keep its last capable robot back in a berth, since that would close half of a busy dock. Standing by is a place with an id like a charger's, so it needed no new advert.
Central got the same choice, as one more column for each station.

**Solid robots needed one more rule.** In the simulator, a capable robot took up to 40 s for its last 5 m. The idle ones made way for it by going round, joined the line again, and so kept it full.
They now stand by while a parcel waits that they can't take. On a small copy of sort-peak (125 robots, seed 12500, 51 oversize parcels), that took the oversize p99 from 48 to 32 s. The others' stayed at 21 s, and their mean rose from 3.3 to 4.7 s.

**A mistake.** At first a robot that stood by was valued as if it set off at once, also for a parcel that was waiting. Staying was then always as good as going, and the p99 was 60 s.
