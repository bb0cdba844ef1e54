# Old news: halving the wait in a hall in pieces, at a price

The design is abd8d1b. f5a0e63 took it out, because peak.toml measured worse on one seed in four. After more seeds, 5c73293 put it back: see the last section. The loser is c9d0662.

## The problem
With a 10 m radio, and on small.toml, p99 was 3.7 and 2.1 times central's. We sampled the fleet each second, and read the worst parcels' stories under drafts of the variant.
Robots were on the road: at 10 m, 5% of the fleet stood ready and 44% drove empty. A station's notice was carried
between pieces but its line was not, so a station out of earshot looked forsaken, and each piece sent its own robots.

## The variant
- A station counts robots at the dock less parcels, and says so when that changes. A call is priced as of that count, with the robots and parcels
  that should have come since. That replaces `hearsay`, `recount`, `blind_choices`, `whole` and backfill.
- In pieces, every other frame repeats one station's count *and* line. "In pieces" is decided once, and changes nothing else.
- Foresight is 13 s, not 25, with more loyalty.

Virtual time, full protocol. Belt wait p99 in seconds; in brackets, the mean wait beyond the dock bound.

| | seeds | before | variant | central | a robot's bytes a second |
| --- | --- | --- | --- | --- | --- |
| 10 m radio | 101-104 | 34.1 (from `07`) | **18.5** | 9.2 (from `07`) | 1,023 (seeds 1-6) to 1,479 |
| small.toml | 201-260 | 35.7 (5.2) | **24.8** (2.9) | 17.1 (1.3) | 559 to 668 |
| the L | 101-104 | 9.3 (from `07`) | 8.1 | 6.9 (from `07`) | |
| peak.toml | 1-4 | 12.8 (0.39) | **14.1** (0.28) | | 1,561 (seeds 1-6) to 1,414 |
| the same, seed by seed | | 12.9, 11.7, 16.1, 9.3 | 11.2, 11.7, **22.6**, 9.3 | | |
| 165 robots, a 90 s split | 201-203 | 15.2 (1.17) | **16.4** (1.11) | | 770 to 804 |
| burst.toml | 201-202 | 45.0 | 42.0 | | 4,171 to 3,906 |

Allocation p99 in the burst went from 0.78 to 0.83 s. Overload gave 16,920 an hour both ways (`benchmarks/staging.py`, seed 201).
The lossy, split and shed scenarios were not run.

## Why peak lost
On seed 3 several busy stations share a corner, which runs dry for a minute: the short sight of `06` again. The worst parcels at 10 m tell the same story.
`benchmarks/staging.py scenarios/peak.toml` shows it in under a minute:

| p99 | seed 3 | seeds 201-205 |
| --- | --- | --- |
| before | 16.1 | 11.1 |
| variant | 23.8 | 11.4 |
| far sight 0.003, not 0.0008 | 21.3 | |
| foresight 17 to 18 s | 16.4 to 17.9 | 12.0 (and small.toml, in full, 28.4) |
| foresight 20 to 22 s | 14.6 | 12.2 |

So no one foresight suits both. What to try next: price a call by the shortage of its whole neighbourhood; or keep the old prices and take only the carrying.

## What else we tried
In a throwaway model with radio groups and a crude auction, not kept. Its figures only rank ideas, and at 10 m it was too hopeful (about 10 s).

| idea | result |
| --- | --- |
| carry counts only; also each robot's own notice; whole lines | 18.5; 13.4; 10.6 s at 10 m |
| the station's own view of its line, added to the count | 17.9 against 11.9 s: **lost** |
| spare robots wait mid-floor, as relays | no gain |
| trust no robot that comes later than oneself; move only with a chance that grows with the gain | 12.4 to 15.6 against 11.2 s: **lost** |
| review calls every second, not every three | 45 against 11 s on a perfect radio: the herd is never far off |
| rates drawn towards their mean | about 3% better; left out, since it would stock idle stations |

We guessed that less driving is always better. In pieces it is not: robots that drive are the network.
With a radio that reaches everywhere, the model gave 19.5 s on small.toml's floor, so much of that gap is greed and not silence.

## The choice
Four seeds could not tell a loss at peak from noise, so we ran thirteen more that nothing was tuned on: peak.toml on virtual time, seeds 302 to 314, `--drain 30`. (Seed 301's pair had not finished when we chose. It is worse too: 18.9 against 16.6 s.)

| | belt wait p99, pooled (bound 7.6 s) | mean beyond the bound | claims kept | a robot's bytes a second | seeds with the lower p99 |
| --- | --- | --- | --- | --- | --- |
| before (f5a0e63) | **9.9 s** | 0.31 s | 91.0% | 1,657 | 8 |
| the design (abd8d1b) | 10.9 s | **0.25 s** | **92.3%** | **1,499** | 4 |

So it probably does cost about a second of p99 at peak, on the one number that matters most. We took it all the same. It gains 16 s with a short radio and 11 s on a small floor, which brings
the latter within 1.5 times central's, and it has six settings fewer. A hub whose radio is worse than planned should not wait three times as long. Winning that second back is the first thing to try next.
