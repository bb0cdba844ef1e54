# 3351. Learning the spread of rates, and rebalancing's settings

**Problem.** On real-peak.toml belt wait p99 was 1.38 times `central`'s, and [241](241-stations-advise.md) had blamed the radio's delay for most of that.

## The model
A throwaway model in C++ has a port of the rebalancer, the adviser and the price of charging, the real map, batteries and faults, and adverts that come about a second late. It takes 3 s for 20 minutes, and is not kept.
With the old rules it drove 60 m empty for a parcel, where `skerry sim` drove 67 m and `central` 63 m. Figures are belt wait p99 in seconds. Each table has its own seeds, and a difference under 0.4 s is noise.

## What the model blamed
| 3 seeds, each by itself | p99 | mean wait |
| --- | --- | --- |
| the old rules | 8.6 | 1.11 |
| **stations know their true rates** | **6.8** | **0.79** |
| no crash or pause | 7.3 | 0.98 |
| a radio with almost no delay or loss | 7.5 | 0.75 |
| a station also advises as soon as it is short | 8.4 | 1.12 |
| robots stay on a charger for at least 40 s | 9.9 | 1.15 |

So the error in the rates costs more than the radio does. Each station assumed that belts' rates differ by a factor of about 1.9. They differ by 1.4 in real-peak.toml, and by 1.1 in season.toml. A station took each run of luck for a new rate, and robots chased it.

## The spread is learnt
A narrower prior would suit only these loads. So each station takes the variance of the others' estimates, adds its own doubt, and uses that as the prior's spread. This is expectation maximisation, and needs no new byte.
In the model it settled at 0.33 for real-peak.toml and 0.16 for season.toml, where it had been 0.55. A twentieth of the prior stays wide, so that a jump is still noticed. A site with under nine belts keeps the old prior.

| | fixed spread | learnt |
| --- | --- | --- |
| real-peak, 8 seeds: p99; mean | 10.4; 1.32 | 9.7; 1.18 |
| season, 2 seeds: p99; mean | 29.9; 5.0 | 26.0; 4.1 |
| 150 robots on the same 40 belts, 16 seeds: p99; mean | 20.3; 3.5 | 20.8; 3.5 |

## Settings
We varied 27 settings at once, in 96 runs of an orthogonal design. No effect on the tail was over 7%, with a standard error of 3%, which is the plateau that [212](212-where-the-long-waits-come-from.md) found.
We kept five small changes that pointed the same way in most tables. None is clear by itself.

| setting | before | now | by itself |
| --- | --- | --- | --- |
| `tail_s` | 4 | 3 | 2.5 gave 9.1 against 9.5 s, and cost half a point of charge. So `charge_price` rose with the values, from 0.2 to 0.25. |
| `rate_prior_shape` | 2 | 1.3 | 9.1 against 9.5 s |
| `empty_travel_cost`, `region_worth` | 0.035, 0.8 | 0.06, 1.6 | 0.1 and 2 gave 8.3 against 8.6 s, with 3 m less of empty driving. |
| `recall_s` | 5 | 8 | 15 gave 8.4 against 8.6 s, and 0 gave 9.2 s. |

## What failed
- **A higher price of charging that rises more slowly** (0.5 to 0.65, and 50 to 60 s) gained up to 4% with no loss of charge. But robots with low batteries then charged while parcels waited, and twelve stories failed. It was dropped.
- **More hysteresis** gained nothing at peak, and with the other changes took the thin fleet's p99 from 20.6 to 22.6 s.
- **An integral term in a region's weight** gained nothing.
- **A gradient search** over the same settings followed the noise, and diverged in four steps.

## In the simulator
**The simulator does not confirm the gain, and the target of 1.25 times `central`'s is missed.** These are fresh seeds of real-peak.toml at b0784069, from 200 to 500 s, with a drain of 25 s. No promise was broken.

| seed | 335001 | 335002 | 335003 | 335004 | pooled |
| --- | --- | --- | --- | --- | --- |
| belt wait p99, s | 13.6 | 8.4 | 9.8 | 11.2 | 11.6 |
| `central`'s | 10.7 | 5.5 | 7.1 | 7.2 | 8.2 |
| the ratio | 1.27 | 1.53 | 1.38 | 1.57 | **1.41** |

Earlier seeds had given 1.38 to 1.44. We did not run the old rules on these seeds, and four seeds can't show the tenth that the model expects. Robots drove 5% farther empty than `central`'s, where one run of the old rules had 7%.
The fleet's charge ended 0.2 to 0.6 points above `central`'s. On cutoffs.toml, seed 335011, neither the old rules nor the new missed a cutoff, and they delivered 4,086 and 4,110 parcels an hour.
So the five settings rest on the model alone, and should be the first to go if a longer comparison shows nothing.
