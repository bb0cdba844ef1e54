# 2960. Sizing a fleet

**Problem.** To learn how many robots a floor needs, a user had to write a scenario, run it for one fleet after another, and read each report.

## Options
| option | why it was, or was not, chosen |
| --- | --- |
| A formula from the mean cycle | It gives only the fleet that never rests. On small.map at 1,200 parcels an hour that is 19 ghosts, whose belts overflow, where a p99 of 15 s takes 39. It serves as the first guess. |
| Bisection | It uses one core, and assumes that more robots never do worse. They do: with scanners, 64 robots had a p99 of 11.6 s and 80 had 15.3 s, partly by chance. |
| **Rounds of several sizes at once, each inside the last round's gap** | Chosen. The first round also gives the whole curve for the plot. |

One seed flatters a small fleet. With ghosts, 38 robots held 15 s on their first seed and had 19.3 s on three. So the answer needs three seeds, pooled, and the search moves up if they refute it.
All sizes share their seeds, so that they get the same parcels.

## Runs
Both are of `skerry size small.map --per-hour 1200`, on a machine that was busy with other work.

| options | answer | its runs' p99 | simulations | processor time |
| --- | --- | --- | --- | --- |
| `--parcels 100 --vehicle ghost --jobs 6` | 39 | 8.3, 11.1, 24.1 s | 16 | 8 min |
| `--parcels 200 --jobs 3` | 64 | 11.1, 11.7, 13.3 s | 11 | 33 min |

The default vehicle has a scanner, since sizing with ghosts would have bought three fifths of the fleet. With scanners the p99 stayed above 11 s up to 126 robots, so the answer is very sensitive to a wanted wait near that floor.

## What is left
No search was run for a fleet of hundreds. The manual's "hours for a thousand" is three or four rounds of a season's simulation.
A run is too short for batteries to settle, so it starts them evenly between 20% and full, and only refuses a fleet in which one runs flat.
