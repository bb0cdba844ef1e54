# 02. The baseline's figures, as they are

The baseline is the commit tagged `baseline`, **23590be**, with `--strategy cbba` (60 says what that is).
It keeps all six promises on small.toml. At Hallbrook's size it loses no parcel and hands none over twice,
but misses every budget and breaks the timed promises.

## Real processes at full size

`skerry run scenarios/NAME.toml --strategy cbba --drain 30`: seed 1, one run each, 940 node processes, started
in under 5 s. The 32 cores were shared with other work. The emulator's lag was under 2 ms at p99 but reached
0.6 to 0.9 s at worst, and about 2% of the frames heard at peak were read too late to be believed, so an
idle machine may do somewhat better.

| | burst | peak | peak, with back-off |
| --- | --- | --- | --- |
| tasks in the figures | 300 | 979 | 979 |
| belt wait p50 | 15.2 s | 28.5 s | 26.0 s |
| belt wait p99 | infinite | infinite | infinite |
| refused; still on a belt 30 s after the end | 0; 24 | 5; 27 | 2; 9 |
| dock bound p50; p99 | 10.7 s; 34.7 s | 0 s; 11.1 s | 0 s; 11.1 s |
| allocation time p50; p99 (budget 1 s) | 4.2 s; 19.6 s | 2.9 s; 28.5 s | 4.2 s; infinite |
| changes of claimant a task | 8.2 | 4.7 | 5.2 |
| claims kept | 91% | 97% | 93% |
| cores | 14.5 | 16.3 | 14.0 |
| a robot's PSS; bytes sent a second | 9.1 MB; 10,700 | 11.8 MB; 17,400 | 11.4 MB; 12,300 |
| frames lost to the airtime cap | 1.5% | 35% | 0.25% |
| promises 1, 2 and 6 | kept | kept | kept |
| breaches of promise 3; 4; 5 | 12; 287; not judged | 11; 925; 2 | 117; 659; 2 |

The 35% was our doing and not CBBA's: idle robots gather at stations, and each sent 20 frames a second
however many neighbours it had. Since 971e54e, after the tag, nodes in a crowd slow down: that is the last
column, and what `--strategy cbba` runs today. The jam went, belt wait hardly moved, and agreement
got slower: the time that was lost in the air now seems to be spent waiting for a turn. (The judge changed between the two commits too,
so don't read much into the two allocation p99s.)

The infinite p99 is partly the short drain. The p50 is not: half of all parcels wait over 26 s at docks that
would have been free, because no robot sets off before its parcel exists.

## The three failures, as the fleet grows

`python benchmarks/three_failures.py` at the tag: virtual time, the real bidders and desks over the real link
emulation, median of seeds 1 to 3. The fleet stands still on a corner of Hallbrook cut to keep its density, and
one task for every two robots arrives at once. Then a third of the fleet is cut off for 18 s and comes back.
(A longer split changes nothing: every lease has run out by then.) Computing takes no virtual time.

| robots | 75 | 150 | 300 | 600 |
| --- | --- | --- | --- | --- |
| tasks | 37 | 75 | 150 | 300 |
| **Rounds** | | | | |
| half the tasks settled, s | 0.36 | 1.2 | 4.0 | 13.5 |
| all settled, s | 0.74 | 2.6 | 12.0 | 23.6 |
| cores needed to keep up, links included | 0.85 | 1.7 | 5.1 | 24 |
| bytes sent a robot a second | 23,400 | 18,000 | 15,900 | 19,400 |
| **Cascades** | | | | |
| bids a task | 25 | 50 | 97 | 146 |
| claims released with a bundle's tail, a task | 1.1 | 8.7 | 26 | 41 |
| claimants that a task lost, as its station saw it | 4.1 | 5.2 | 5.9 | 4.7 |
| **Merge storms** | | | | |
| tasks with two claimants when the sides met | 37 | 75 | 150 | 300 |
| all settled, s (promise: 5) | 0.16 | 1.1 | 2.3 | 18.1 |
| new bids | 25 | 80 | 616 | 19,500 |
| changes to views | 1,750 | 6,340 | 34,800 | 294,000 |

- **Rounds.** Each doubling of the fleet multiplies the median time by 3.3. The bytes a robot are flat only
  because they are capped: the state grows, so it takes longer to say. The 1 s budget is gone by 150 robots.
- **Cascades.** Bids a task grow nearly with the fleet, so all bids grow nearly with its square: 44,000 for
  300 tasks. Every robot that hears of a task before it hears of the best bid, bids.
- **Merge storms.** Every open task is in conflict, and each loser bids again: 65 new bids a task at 600
  robots. Clocks were up to 300 s off, which this version never looks at (60), so a wrong winner
  by skew is designed out here and not measured.

**Is it our pacing?** With the cap raised from 20 to 100 frames a second (`FRAME_S = 0.01`, with back-off;
seed 1 only), all settled in 0.25, 1.0 and 12.0 s for 75, 150 and 300 robots, on 0.9, 3.8 and 11.7 cores. So
the cap does cost small fleets a factor of three. At 300 robots lifting it gained nothing, and 600 would need
more cores than we have. That 12 s is close to one lease, and we did not find out whether that is chance.
