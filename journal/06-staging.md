# Robots that are there before the parcel

## The problem
With no calls, robots fetch only parcels that exist: mean belt wait 45 s, and queues overflow, against a dock bound of 1.0 s.
Nothing in the auction's speed comes near that.

Two tools gave the figures. *Model* is `benchmarks/staging.py`: the real plans and physics on a perfect radio, with no faults.
*Sim* is `benchmarks/trials.py` on peak.toml, seeds 1-8 pooled, where the dock bound's p99 is 11.6 s and central's 12.1 s.
Eight seeds put 80 parcels in the tail, so p99 moves by about 0.7 s for no reason. All tuning was on seeds 1 to 40.

## Calls are priced, not counted
We did not auction a fixed list of timed calls. One better robot would push every later one down the list, each with its own
bid. Instead a robot says only where it is bound and when it will be there, and anyone can work out what one more robot would save that
station: the integral, from its arrival on, of the chance of being short (`calls.py`). The first try gave 12.4 s in the model against a
bound of 11.5.

## Wrong guesses
**"Each change that helps alone helps together."** A toll on driving, a shorter foresight and earlier backfill each gained 0.1 to 0.4 s.
All three gave 16.7 s. What they had in common was short sight: a corner of the hall ran dry while robots stood elsewhere. An L-shaped
floor showed it plainly: 32.6 s in sim against central's 6.9. A small weight that never fades (`far_sight`) and a look at 30 stations mended it: 7.3 s.

**"The model will carry over."** Its best settings (11.6 to 12.0 s) gave 14.4 s in sim. Far news takes seconds, so dozens of robots set out for one gap.

| in sim | p99 |
| --- | --- |
| every robot weighs 30 stations at every look | 14.0 to 14.6 s |
| the same, with a margin of 15 s instead of 6; of 30 s instead of 12 | 13.4 s; 13.1 s |
| the station's own count overrules a line with lost notices | 13.3 s against 14.1 |
| 10 stations, and 30 at one look in seven | 13.7 s |
| the same with less far sight and more toll | **12.5 s** |
| empty robots 1.6 or 2.2 times as loyal to their station | 14.3, 16.9 s: **lost** |
| each rate drawn a quarter or half way to the mean of all (8fbb441; model) | 14.4, 15.1 s against 13.0: **lost** |

The margin surprised us. Outbidding by a few seconds looks like a gain, but the winner is a neighbour's last spare robot. Calls already
count waiting parcels, and they also count what a move costs the station left behind. So the margin is 24 s; in a halt it is 6 s,
which keeps a still fleet within 10% of the best assignment (`benchmarks/assignment.py`).

**"A claim is harmless."** A robot that paused at the dock held its parcel for a lease while later ones left. Now the first parcel always goes
first (`test_a_claimant_that_does_not_come_holds_up_no_parcel`).

## A hall in pieces
With a 10 m radio there is no big group, and the first version collapsed: median wait 46 s, 9,900 deliveries an hour.
Every island sent its own robots after the same stale news.

| added in turn (300 s runs, 2 to 6 seeds; central's p99 is about 12 s) | p50 |
| --- | --- |
| robots in work don't go looking for unheard stations; stations' notices are carried between islands | 15.7 s |
| no bids on parcels last heard of over 7 s ago | 9.4 s |
| far stations are weighed only if *they* were heard lately (b552428) | 12.6 s: **lost**. A station is heard long before its line is. |
| far stations are weighed only if nine in ten of *all* were heard lately | 4.7 to 5.4 s |
| only a *near* robot's bid is listed with the parcel (88ca6c7) | 4.0 s, p99 37 s: we had guessed wrong about which bids did harm |
| no bid is listed with the parcel, and the margin is the narrow one (2ad665b) | 1.9 s, p99 22 s |

## Overload
Every parcel has a claimant and calls hardly matter. What decides throughput is how much a parcel's age counts against driving (model, seed 1):

| `aging` | deliveries an hour | least served station, an hour |
| --- | --- | --- |
| 0.1 | 17,475 | 165 |
| **0.3** | 17,010 | 240 |
| 0.6 | 16,170 | 195 |
