# 64. Intents that stand until they are due

**Problem.** Two thirds of what a robot sent were staging's notices, about 1,300 bytes of news a second at each node, and most
were renewals: every robot repeated its target every 6.5 s, and every node relayed that. The budget was 250 bytes a second,
and 0.7 ms of processor a second for merging and deciding, on a site of any size.

## The tools
A full `skerry sim` of 600 robots takes 7 to 14 minutes, so we wrote a throwaway *model* in C++, which takes 2 s. It has the real
maps, links with shelving, loss and fades, a view for each node, epidemic gossip on beacons, crashes, berths and batteries. It has no
claims, and its own arrivals. It is not kept, and its figures only rank ideas. *Sim* below is `benchmarks/trials.py` on seeds 1-4 of a
shortened scenario (real-peak for 400 s with 9% loss in place of shared air; poor-radio for 290 s). All tuning was on seeds 1-24 and
2000-5000. `benchmarks/staging.py`, the old model, is gone: its perfect radio hid the herding that decides between settings.

## The design
An intent is sent when it changes, and stands until the robot is due. From then on the station's surplus speaks for the robot.
Only the station needs to know that a waiting robot is still there, so renewals begin 10 s from the dock and go one hop.
A station speaks only when its surplus differs from what the intents foretold, and every 6 s.

| sim, seed 301, from 120 to 180 s | new adverts at a node, a second | bytes | merging and expiring | deciding, bids included |
| --- | --- | --- | --- | --- |
| real-peak | 28 | 310 | 0.35 ms | 0.18 ms |
| peak | 38 | 415 | 0.37 ms | 0.12 ms |

So the processor's budget is met, and the bytes are a quarter to a third of what they were but **miss the 250**. A slack fleet says more than a tight one, because spare
robots change their minds. In the model, more hysteresis for empty robots that are under way (50%, and none for those that stand) saved a tenth of the intents
at no cost in waiting; we found it too late to confirm in sim.

We did not build the other design, in which a station publishes a summary of its line. With a name and a time for ten robots it
comes to about 340 bytes a second before any intent is counted, and the intents still have to reach the station.

## What the radio has to deliver
Model, real-peak, 16 seeds, early settings:

| a node relays an advert | adverts sent a second | mean wait | p99 |
| --- | --- | --- | --- |
| unless it has heard it twice | 17.0 | 2.36 s | 20.1 s |
| unless it has heard it three times | 19.7 | 2.07 | 18.6 |
| the same, and again if nobody echoes it | 21.6 | 1.97 | 17.9 |
| always | 29.5 | 1.95 | 18.0 |
| (a perfect radio) | | 1.73 | 17.9 |

So suppression is cheap until it loses adverts. Renewing every intent each 20 s gained nothing (p99 26.3 against 26.7 s on the
stand-in of 540 slow robots) and made 60% more intents. Stations that spoke every 3 s gained nothing either (13.7 against 13.9 s).

**Carrying** old adverts between islands stays, and is now in proportion to how many of the twelve nearest stations are out of earshot. On poor-radio in sim, at
most every other beacon gave a mean of 1.69 s and a p99 of 15.2 s for 1,009 bytes a second; every beacon gave **1.48 and 14.0 s**
for 1,450. We took the second: where stations are out of earshot, a node has few neighbours, and the air is free.
Carrying near stations more often than far ones matters too (model: 15.5 against 31.5 s).

**Out of reach.** The four rules for stations that are stale, silent or unheard are now `reachability.py` and one test in
`selection.py`. The site-wide advert, which the search needs, came every 20 s from every station and so grew with the site. Its period now
grows instead. We have no figure for the search but its story, `test_one_robot_goes_to_look_at_a_station_that_nobody_hears`: it is there
so that a parcel behind a dead radio is ever fetched. Without it poor-radio was within the noise (mean 3.23 against 3.04 s, early settings).
