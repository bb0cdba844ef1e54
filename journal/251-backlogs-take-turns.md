# 251. A tally of floods, backlogs that take turns, and the last robots of a burst

## The problem
On 8 cores the flood and both storms broke promises 3 and 4, and on 16 both bursts missed their targets ([228](228-figures-with-chutes.md)).
Unless a row says otherwise, it is one shortened real run on 8 cores of a busy machine. Such runs differ by a third, so they show a direction and no more.

## Admission
A station guessed at a flood from how long its own saving took. That held back every trailer, and missed a flood at the stations that saved first. The stations now keep a tally in spare bits of the heartbeat bitmap, which crosses the site while they are still saving.

| step | longest disagreement |
| --- | --- |
| flood, with cheaper robots and stations | 3.2 s |
| with the tally, and no trade in the first second after a calm | 1.7 s |
| with a second's wait after a station's last task, and cheaper reviews | 1.3 s |
| storm, at that point | 1.5 to 2.2 s |
| with memory samples put off while processors are short | 1.3, 1.7, 1.7 s |
| the same, with naps that don't grow with lateness | 1.3, 2.5 s, so they still grow |
| **dropped:** no listing while robots' hellos say that they are late (f4695a76) | 2.0 s; with the next row on 6 cores, 2.3 s with it and 2.1 without |
| the backlog of a fleet's start is paced for 6 s | 1.8 s, at the end of the pace |
| **every backlog is paced until it is gone,** and an untied parcel counts as three | 1.1 s; 1.6 s on 6 cores |

**Any hold that ends for all stations at once only moves the wave.** A merge did the same: word of the other side's pickups made the table look empty, and stations listed 440 parcels in a second.

**The memory sampler did make stragglers,** which [177](177-overload.md) denied. The late robots were the same in each run because their turns to sample were. A fair scheduler repays 10 ms with a wait of a second.

The price is that a flood's later parcels are listed later. In moving-storm.toml, whose belts hold over a minute's work, the median allocation went from 5 to 7 s with the tally alone to 6 to 21 s.

A wait of a second after a withdrawal in a storm was never measured by itself there. It took merge.toml's allocation p99 from 0.4 s to 1.4 s, so it now spares new parcels.
That p99 can still be the whole freeze: three seeds each left 9 to 19 parcels unclaimed. In the one that we traced, they lay in an island of a few stations with 45 parcels and 28 claims.

## The last robots of a burst
With the tally, real-burst.toml's p99 on 16 quiet cores was 0.59, 0.86 and 0.74 s. 98% of the nodes knew within 0.55 s. Traces showed a robot that had left a crowd asking neighbours that were gone, a dozen times each, and chains of quiet nodes that passed news on only when asked.
We modelled the real burst on virtual time, with slower hops and arrivals over 0.35 s. Each row is the mean of eight seeds, and differences under 0.05 s mean little.

| variant | allocation p99 | frames; kB a robot |
| --- | --- | --- |
| as it was | 0.69 s | 40; 6.0 |
| A: ask the neighbour that was heard last | 0.66 s | 40; 6.1 |
| A, and a quiet node that hears only quiet ones relays | 0.60 s | 40; 6.1 |
| A, and no questions to quiet nodes in a rush | 0.59 s | 37; 5.6 |
| A, and two rides even when frames are late | 0.60 s | 39; 8.4 |
| B: all four | 0.61 s | 37; 7.6 |
| **B with one ride** | 0.56 s | 36; 6.5 |
| B with naps of 8 ms; with short naps early in a rush | 0.56 s; 0.53 s | 40; 47 frames |
| B with shorter naps for quiet nodes; with replies that leave nothing out | 0.62 s; 0.60 s | |

So the rule that ended rides in overload is deleted. Naps are halved only in a wave, since steady loads can't spare the steps.
Real stations also told the fleet of awards at the dock that took over 50 ms, which no simulation shows. They now wait 0.4 s.

## The figures
These are from 3065bd50 on a quiet machine of 32 cores, two to four runs side by side. The bursts were cut to 65 s. No promise was broken.

| scenario | cores; seeds | figure, s | each run |
| --- | --- | --- | --- |
| real-burst | 16; 13230 to 13234 | allocation p99 | **0.88**, 0.63, 0.65, 0.63, 0.62 |
| skewed-burst | 16; 13230 to 13232 | the same | 0.89, 0.66, 0.65 |
| flood | 8; 13240 to 13244 | longest disagreement | 1.32, 1.96, 1.42, 1.49, 1.31 |
| storm | the same | the same | 0.93, 1.82, 1.26, 1.36, 0.95 |
| moving-storm | the same | merge time | 2.08, 1.82, 2.04, 1.57, 1.44 |

In the first pair of bursts the processors waited 11 s in all for the host's, and in the others 3 s or less. The flood has little slack, and 6 cores were not tried in full.
