# 63. How many robots, berths and chargers does Hallbrook need?

**The question** is the one that a hub asks before it buys anything: 12,000 parcels an hour on real-peak.toml's floor, with
its faults, for a belt wait p99 of 20 s, and of 10 s.

| p99 | robots | berths at each induct station | chargers |
| --- | --- | --- | --- |
| 20 s | **about 555** | **2** | **80**; 60 is the bare minimum, and costs some 10 robots |
| 10 s | **about 590** | **2**; a third saves some 5 robots | **80**; with 60, 600 robots |

These are the central dispatcher's figures, so they are a floor. The auction needs more robots; to find how many, add `--strategy auction`.

    python benchmarks/service.py scenarios/real-peak.toml --seeds 1-8 "robots=560" "robots=560 chargers=60" "berths=1"

Seeds 1 to 8 pooled, 11,255 parcels a row. No robot ran flat in any. Chargers are thinned evenly from the map's 80.

| robots | berths | chargers | p99 | mean | dock bound p99 | change of charge in 7 minutes, points |
| --- | --- | --- | --- | --- | --- | --- |
| 520 | 2 | 80 | 40.1 | 9.02 | 3.6 | -0.38 |
| 550 | 2 | 80 | 20.0 | 3.57 | 3.6 | -0.34 |
| 560 | 2 | 80 | 16.4 | 2.55 | 3.6 | -0.31 |
| 580 | 2 | 80 | 11.2 | 1.37 | 3.6 | -0.25 |
| 590 | 2 | 80 | 9.2 | 0.97 | 3.6 | -0.23 |
| 600 | 2 | 80 | 7.5 | 0.71 | 3.6 | -0.21 |
| 600 | 1 | 80 | 58.6, and 17 refused | 3.93 | 56.4 | -0.18 |
| 580 | 3 | 80 | 10.1 | 1.23 | 0.8 | -0.26 |
| 600 | 2 | 60 | 9.0 | 0.83 | 3.6 | -0.61 |
| 560 | 2 | 60 | 18.8 | 2.88 | 3.6 | -0.61 |
| 600 | 2 | 50 | 10.4 | 0.83 | 3.6 | **-1.36** |

- **Berths come first.** With one, the dock bound alone is 56 s, and no number of robots helps.
- **Robots:** every 10 fewer add about a fifth to the p99. At 520 the fleet no longer keeps up, and a longer peak would be worse than this row.
- **Chargers:** the work takes out what some 55 chargers put back without a break. So 50 can't sustain the peak, whatever the wait says.
  With 60 the charge still falls three times as fast as with 80, and seven minutes don't show where it would settle. We would buy 70 or more for a peak of hours.

A single seed's p99 lies up to half above or below the pooled one, mostly with the number of parcels that it draws, so a hub
should add a margin. The table was measured before central's last change, the allowance for turning back
([62](62-central-charges.md)), which moved the row for 600 robots from 7.5 to 7.8 s.
