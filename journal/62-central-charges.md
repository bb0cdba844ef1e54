# 62. Central on the real floor: a price for charging

**Problem.** The yardstick ([61](61-central.md)) had to learn berths, turns and charging. A weak charging policy would flatter
the auction, and one that runs the fleet down would be no yardstick at all: with no charging, central's p99 on
real-peak.toml (seed 1) was 5.9 s, and the fleet lost 6.3 points of charge in the seven measured minutes.

**Design.** Arrival times come from the same tables as the robots', and a station's turns open berth by berth, a swap
apart. Each charger is one more column of the one assignment, worth a *price* for each second of charging, times the
root of the room in the robot's battery. So the matching decides who is least missed, no two robots go to one charger, and a
charging robot stays a reserve for the station beside it. The price is a proportional controller: it grows exponentially
as the fleet's mean charge falls below the highest that it has been, up to three quarters. A robot that might not
finish the floor's longest job and reach a charger may only charge.

We did not build the usual rule, "charge from 20% to 80%". It decides how many robots charge from the fleet's past
and not from its slack, so it can't hold the mean charge over seven minutes. Nor did we fix the number of robots on
chargers, which would give nothing back in a shortage.

## Result
`python benchmarks/service.py SCENARIO --seeds 1-8`, belt wait in seconds. Seeds 1 to 8 were used for tuning.

| | p99 | mean | dock bound p99 | flat; refused | on chargers | change of charge, points |
| --- | --- | --- | --- | --- | --- | --- |
| real-peak | **7.8** | 0.72 | 3.6 | 0; 0 | 10.0% | -0.20 (-0.44 to +0.05) |
| real-peak without batteries | 5.9 | 0.32 | 3.6 | | | |
| shift | **19.1** | 1.31 | 1.3 | 0; 0 | 8.8% | +11 (+3 to +18) |
| shift without batteries | 17.9 | 0.93 | 1.3 | | | |

The rows without batteries are from before the last mend below, with which the others were 7.5 and 19.0.
The fresh seeds 1201 to 1203 were not used for tuning. They were run twice, before and after that mend:

| | p99 of each seed | pooled p99 | mean | dock bound p99 | pooled p99 before the mend |
| --- | --- | --- | --- | --- | --- |
| real-peak (none flat, -0.18 points) | 4.4, 8.2, 10.0 | **8.5** | 0.71 | 4.1 | 9.2 |
| shift (none flat or refused) | 18.2, 20.1, 19.2 | **19.1** | 1.37 | 1.4 | 19.2 |
| peak | 5.3, 26.9, 8.0 | **14.6** | 1.09 | 14.2 | 18.3 |
| poor-radio | 5.8, 25.4, 8.4 | **11.2** | 0.98 | 11.0 | 15.4 |

**The aim of 1.5 times the dock bound is missed: it is 2.1 to 2.2 times.** Charging is not most of the gap. Without batteries it is
1.65 times, because two berths take away the queueing at the dock that hid a late robot on peak.toml. The bound assumes a
robot that is always there, and the fleet has only a few to spare for each station. On shift.toml the tail is the two
rushes, in which 30 robots are simply few.

Where it ran before, it is as it was. Seeds 1 to 8, against 1aefbd7:

| | now | then |
| --- | --- | --- |
| peak: p99, mean | 12.4, 1.00 | 11.9, 1.00 |
| peak, seeds 9 to 24: p99, mean | 10.7, 0.92 | 11.0, 0.94 |
| poor-radio: p99, mean | 9.4, 0.87 | 9.7, 0.89 |
| small: p99, mean | 14.6, 1.72 | 14.6, 1.78 |
| overload: deliveries an hour | 17,376 | 17,363 |

Any small difference in timing leads to other matchings and other victims of faults, so half a second either way is noise.

## What we tried
real-peak.toml, seeds 1 to 8 pooled. We started from a least price of 0.01, `SLACK` 0.06 and one foresight of 40 s for docks and chargers.

| change | p99 | mean | least charge | change of charge |
| --- | --- | --- | --- | --- |
| none | 8.1 | 0.74 | 9% | -0.05 |
| worth in proportion to the room in the battery, not its root | 8.2 | 0.80 | 14% | -0.07 |
| chargers' foresight 120 s | 7.9 | 0.75 | 16% | -0.09 |
| least price 0.05 | 8.5 | 0.75 | 11% | -0.05 |
| a softer controller (`SLACK` 0.15) | 7.6 | 0.67 | 10% | -0.21 |
| docks' foresight 25 s; 60 s | 8.9; 9.1 | 0.70; 0.89 | 8%; 11% | -0.11; -0.05 |
| driving a quarter as dear | 8.0 | 0.76 | 8% | -0.06 |
| a change of goal five times as dear | 8.2 | 0.72 | 11% | -0.06 |
| chargers' foresight 120 s, `SLACK` 0.1, driving half as dear, and: least price 0.03 | 7.6 | 0.70 | 18% | -0.21 |
| ... or pain that doubles after 6 s, not 20 | 7.3 | 0.79 | 16% | -0.16 |
| ... or stations expected to differ less (`SPREAD` 0.35) | 7.5 | 0.69 | 16% | -0.20 |
| ... or least price 0.1 and docks' foresight 32 s | 7.7 | 0.65 | 17% | -0.19 |
| **chosen:** chargers' foresight 120 s, `SLACK` 0.1, least price 0.05; nothing else touched | 7.5 | 0.71 | 15% | -0.21 |

It is a plateau, and differences of half a second are noise. The longer foresight was chosen for the least charge: with 40 s,
nearness decided who charged, and some robots went on down to the forced threshold. Some of the softer controller's gain is
charge that it spends: 0.15 points more, of the 1 allowed.

We expected that meeting a rush full would matter on shift.toml, and it hardly does. With the least price at 0.01 the fleet
never filled up, since the drive to a charger cost more than the charge was worth; p99 was 19.2 (seeds 1 and 2). At 0.05 it was 19.0, and at 0.15,
where the fleet gained 8 points, 18.7. No policy can beat having no batteries, which gave 17.2 on those seeds.

**Two mistakes that the fuzzer found,** on batteries of 100 s. A robot left its charger the moment that it was above the
threshold, was below it again before it reached a parcel, and came back. And two low robots took one charger from each other in turn.
A robot that was too low now stays until it has twice the threshold, and nobody displaces it.

**And an old one,** in 5 of 600 seeds of `skerry fuzz --strategy central`, four of them with no battery. A robot halfway between
two old parcels was sent to and fro for ever: its last report was half a second old, so it always seemed nearer to the parcel
that it was leaving. A robot that is fetching a parcel is now taken to be 2 s further from every other station. Of 800 seeds, one
still fails (600609 at that commit): 11 of its 12 robots run flat, and the last, on a battery of 100 s, is still working off the belts when the time is up.
