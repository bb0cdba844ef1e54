# 65. Why a tight fleet was short-sighted, and a weight for each station

**Problem.** With no robots to spare, belt wait p99 was nearly three times central's. [06a](06a-old-news.md) had found that no one
horizon suits both old news and a tight fleet. The tools are those of [64](64-intents.md).

## What we expected, and what the model said
| guess | model | verdict |
| --- | --- | --- |
| Central's advantage is chains. An intent carries its robot's second-best value, so that a newcomer can price displacing it. | real-peak 14.1 against 13.8 s; on a perfect radio 12.2 against 11.9. On the stand-in with a perfect radio, 19.3 against 20.2 s, for over twice the intents. | **lost** |
| Central's settings will do: horizon 40 s, hardly any hysteresis. | 12.2 s on a perfect radio (and 2 points of charge lost); **30.1 s** on the real one, where robots changed target 74 times a second and drove 79 s empty for each parcel. | **lost**: herding |
| The horizon must follow scarcity and the age of news, so blend a short and a long one. | Two searches, on real-peak, poor-radio and shift together, each drew the two horizons towards each other, between 13 and 22 s. | **not needed** |
| The later of two robots that answered one shortage should back off first. | 26.8 against 25.5 s on the stand-in. | **lost** |

Settings were searched with CMA-ES, on fresh seeds in each generation, for the mean of the worst 5% of waits. It always went the same way:
a short horizon, harm that grows quickly with the wait, four or five stations at a look, and almost no cost for driving.

## The cause
We then listed the parcels that waited over 14 s. Nearly all were on Hallbrook's two short walls, while robots stood on chargers along
the long ones. Those walls have many stations for the floor that is near them, so their robots must come from farther. But a value is
discounted by 1/e for each 16 s, and 40 s more of driving is a factor of 12. Such a station can outbid the others only by being twelve times
as likely to be short, so it *is* short, for ever. A longer horizon shrinks that factor, which is why it had helped. A price that is added,
which had been tried, is the wrong shape for a bias that multiplies.

So each station keeps a slow average of the logarithm of what one more robot would be worth to it. Its values are multiplied by a weight
that grows with that average, relative to the other stations'. Being slow, the weight starts no herd.

| model, real-peak, 8 seeds | mean wait | p99 |
| --- | --- | --- |
| no weight | 1.63 s | 18.2 s |
| weights worked out from the map alone, by Sinkhorn's scaling | 1.43 | 14.4 |
| the same, from the map and everyone's rates (needs a centre) | 1.28 | 12.8 |
| **each station's own average** | **1.24** | **12.4** |
| averaged over four neighbours | 1.26 | 13.1 |

In sim it took the p99 from 20.6 to 14.4 s, and to between 12.3 and 13.6 s with more frequent looks.

## A mistake that cost twenty minutes
The model had poor-radio at 12 s, and sim at 18 to 26. We blamed the claims, and tried two rules against them: no outbidding from outside a
station's line, and idle robots leaving parcels to that line (commit "Try bidding only where a robot is bound; list a parcel with the next fresh bid").
They **lost** on poor-radio (mean 2.71 s with the first and 2.93 s with both, against 2.65 s), and together gained little on real-peak (1.57 against 1.71 s). The cause was an edit that had dropped `discount_floor` from
the model, so the search had left it at a value that, with the steeper harm, made every unheard station look desperate. With the floor lowered, and old adverts
trusted less, sim's mean went from 3.07 to 1.69 s.

## What each rule is worth
Model, one rule off at a time. Real-peak is on 16 seeds, where all rules gave a mean of 1.44 s and a p99 of 13.8 s, which moves by about 0.4 s for no reason.

| without | real-peak: mean, p99 | elsewhere |
| --- | --- | --- |
| the station's weight | 1.87, **20.7** | on poor-radio it gains nothing (14.0 without, 15.5 with) |
| the occasional look at 30 stations | 1.89, **16.7** | |
| `discount_floor` | no loss | the L-shaped floor: **26.4** s; 8.2 s at 0.0001, 6.0 s at 0.0007. Poor-radio's mean rises with it, from 1.26 to 1.81 s. |
| inertia in a crowd | 1.58, 14.2 | 30% more intents |
| hysteresis | 1.49, 13.7 | 10% more intents |
| the rate filter (a moving average instead) | 1.53, 14.3 | |
| the oldest parcel's wait | 1.47, 14.3 | |
| forgiving part of an advert's age | 1.61, 14.0 | poor-radio: **29.0** against 11.0 s |
| a cost for driving to a station of which the news is old | | poor-radio: mean 1.53 against 1.35 s |
| the ordinary cost for driving | 1.47, 14.0 | Kept, though within the noise, so that an idle fleet has a reason to stay where it is. |

The old rule that a robot gains nothing by coming before its turn at the dock made no difference (36.8 s both ways, early settings), and is gone.

A robot that has lost touch with a station may now give up its claim there for a better target. On poor-radio in sim that took the p99 from 26.5 to 18.6 s
with the same mean, so the evidence is only four seeds' tail.

## On fresh seeds
`python benchmarks/trials.py SCENARIO --seeds 301-304 --drain 40 -- "" central`, at the commit "Settle rebalancing's settings, and reorder claims no faster than a site can agree".
Belt wait p99 in seconds, pooled, with the mean in brackets. No promise was broken in these runs.

| | Skerry | central | ratio | claims kept |
| --- | --- | --- | --- | --- |
| real-peak, seeds 301-308 | 10.9 (1.31) | 7.4 (0.68) | 1.47 | 86% |
| real-peak, seed 301, real processes | 12.9 | | | 84% |
| peak | 9.6 (0.92) | 9.9 (0.82) | 0.97 | 91% |
| poor-radio | 9.9 (1.21) | 8.3 (0.77) | 1.19 | 94% |
| the L, seeds 301-303 | 8.6 (0.82) | 7.3 (0.74) | 1.18 | 91% |
| the shed, seeds 301-303 | 7.0 (0.73) | 6.5 (0.69) | 1.08 | 93% |

Overload (seeds 301-302, `--drain 5`) gave 16,875 deliveries an hour, with an allocation p99 of 3.4 s.
Real-peak is inside 1.5 times central's by less than the seeds' noise, and far from 1.1. On the shortened runs that we tuned with, it was 12 to 14 s.
At the same commit real-burst (seeds 301-303) **broke promise 4** in sim, with an allocation p99 of 6.1 s.

## What is left
Every direction that we tried from here was flat or worse: horizons of 11 to 35 s, a steeper or a gentler harm, more choices, faster stations, a dearer drive for empty robots, and chargers weighted like their stations.
With a perfect radio and a look every 0.7 s the model still gives 11.9 s against 13.9, so most of the gap to central is not the radio's. With no batteries, the model's
robots spend most of their new slack on driving (56 s empty a parcel, against 49), and the p99 falls only to 11.6 s. That suggests that one-robot moves settle
well short of the best assignment. We would try next an exchange between two robots, agreed through the station.
