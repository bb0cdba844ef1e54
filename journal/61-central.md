# 61. The all-knowing dispatcher

**Problem.** "Within 1.1 x central" means nothing if central is weak. It has to come close to the dock bound,
with no knowledge of arrivals to come, under the same faults.

**Design.** Once a second, SciPy matches robots optimally to *turns* at the docks. We gave turns no deadlines.
Each has a worth: the expected waiting that a robot prevents by being there from a given time on
(`world/central/matching.py`). The expectation is over a distribution of each station's rate, from a hidden
Markov filter (`demand.py`). So there is no number of calls to choose: a spare robot goes wherever it is most
likely to be needed soon.

## Result

`skerry sim scenarios/peak.toml --strategy central --seed N --drain 60`, belt wait in seconds. These seeds
were also used for tuning.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | pooled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99 | 11.1 | 12.3 | 14.2 | 6.7 | 12.0 | 8.6 | **11.3** |
| dock bound p99 | 11.1 | 11.7 | 14.1 | 6.7 | 10.2 | 7.7 | **10.7** |
| worst parcel | 14.7 | 19.7 | 21.2 | 14.1 | 19.9 | 16.3 | 21.2 |

That is **1.06 x the dock bound** (must 1.5, aim 1.15). 1.3% of parcels wait over 2 s longer than their bound.
With `POOL_S` at 60 s and not 90 it was 1.09, which is within the seeds' noise.

overload.toml (`--drain 120`, seeds 1 and 2, `POOL_S` 60): **17,280 and 17,565 deliveries an hour**. No saved
parcel waited over 199 s, and the least served station had 14 pickups in the 240 s, against a median of 28.

## What each part is worth

A throwaway model, not kept: the real matcher, filter, map and arrivals, with robots moving a cell a tick,
crashes but no pauses, and a plan every 1.3 s. Peak, seeds 1 to 12 pooled; the dock bound's p99 is 11.58 s.

| change | p99 / bound | parcels over 2 s later than their bound |
| --- | --- | --- |
| none | 1.018 | 0.72% |
| one rate for all stations, nearly (`SPREAD` 0.05) | 1.056 | 0.96% |
| rates never change (`STEADY_S` 100,000) | 1.018 | 0.98% |
| loaded robots left out | 1.012 | 0.86% |
| foresight of 20 s, not 40 | 1.076 | 0.60% |
| driving 5 x and a change of goal 25 x as dear | 1.017 | 1.08% |
| a plan every 5.3 s | 1.018 | 1.22% |
| pain doesn't grow with the wait | 1.012 | 0.53% |

We expected the rate filter and the loaded robots to be what mattered, and were wrong: no single part does.
With 30% of the fleet spare, sending every spare robot to the likeliest turn is nearly enough.

By the last row we would have dropped the growing pain. Under overload (seeds 1 to 3) that gives 17,990
deliveries an hour in place of 17,270, but by starving stations: the least served got 1 delivery in 240 s in
place of 7, and the worst wait was 360 s in place of 212. It stays. `SENIORITY` changes nothing on Hallbrook;
it is there because the fading weight alone would leave a parcel that is minutes from any robot for ever.

## What else we learnt

- **It was being spared a fault.** At first no robot named itself as a claimant, so peak's pauses, which aim at
  claimants, hit nobody. Now a robot sent for a waiting parcel does, and 85 of the 90 pauses in six runs hit.
- A matching of 520 robots to 770 turns takes 70 ms. Sorting rows, transposing and reducing columns gave 55 to
  104 ms, so we plan once a second and left it. It has not been run on six halls, where it won't keep that pace.
- Its nodes share no view, so its allocation time and claims kept mean nothing, and promises 3 and 4 are not
  judged. Compare belt wait and throughput only.
