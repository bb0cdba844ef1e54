# 360. A crowd is known by what a robot meets

## The problem
solid-overload's seed 13601 had a stand of 62 s, two cells from the third place of a belt's line. The checker with lower limits showed how thin the margin was everywhere. On seed 14000, sorter had a stand of 57 s in its first 300 s, and solid-peak one of 46 s.

Eighty navigators that all drive to one belt of Hallbrook's east end gave stands of over a minute on that very cell. Each robot pushed on for 22 s, so the crowd grew to about 50, and those in its middle then needed up to 40 s to get out.
The early leaving of [205](205-thinning-out-crowds.md) did not apply, since among many belts no bay is a bottleneck by the map.

## Method
Navigators alone, as in `benchmarks/traffic.py`. To try many settings at once, each run drew all of them at random, and a Poisson regression gave each one's effect. The tables are from plain runs of the best ones, on the seeds by which we chose.
Two of our regressions were spoilt. One never put the settings back between runs, and one counted the 30 s of a crash as a stand.

## Leaving earlier
Stands of 30 and of 37 s. Sorter has three runs of 180 s, and the herd six, with 70 robots.

| rule | sorter | its loadings | herd |
| --- | --- | --- | --- |
| before | 129, 21 | 3,094 | 250, 68 |
| A. Leave after 15 s, not 22. With nobody in the way, be clear by 38 s, not 46. | 49, 3 | 3,056 | 100, 20 |
| B. Leave after 6 s once three robots have been in the way. | 63, 11 | 3,025 | 127, 27 |
| A and B | 24, 3 | 3,035 | 83, 13 |
| **A and B, and two are enough near a belt where no parcel waits for it** | 33, 2 | 3,011 | 35, 5 |
| A, and two are always enough | 19, 1 | 2,898 | 33, 3 |

On solid-overload, two runs of 320 s went from 23 stands of 30 s to 2, and a round trip took 0.45 s longer.

## Staying away for longer
With that, solid-peak with every radio mute (seed 14020) still had a stand of 72 s. A mute robot learns nothing until it docks, so 180 gathered within 40 m of one belt, and about one a second came back to try.
These are 220 navigators at that belt, for which no parcel waits, in two runs, from second 250 to 550.

| rule | stands of 30 and 37 s |
| --- | --- |
| before | 218, 75 |
| Each second beyond the usual that it took to leave adds five to the rest. | 107, 35 |
| That, and each parking cell that is taken adds 20 s. | 107, 31 |
| That, and one robot in the way is a crowd. | 118, 35 |
| That, and rests grow to four minutes, not one. | 42, 4 |
| **The same, but only when two were in its way, and cut to a minute if it is sent elsewhere** | 63, 14 |

The last is weaker, but can't keep the only robot of a small site from a parcel for minutes.
Whole mute runs then kept every promise. Seed 14020 had 29 stands of 30 s in place of 95, and none of 45 s. The fresh seed 14050 had 12, and none of 50 s.

## Slow vehicles: not solved
Every long stand on the fuzzer's grids had 0.5 m/s², a second for each turn, and eight robots or more. We ran only the likely seeds: 2 of the 53 with that acceleration and five robots or more from 30,014,000 on failed, and 5 of the 57 with slow turns too and eight or more from 30,016,000 to about 30,017,700.
That suggests 1 in 300 of all seeds. It was before the longer rests and the mends below.

Such a vehicle takes 4 s for a cell with a turn, so a few bad choices use up its minute. We guessed that better choices of a way out would help, and were wrong. On the 59 hardest of 272 floors, in 468 or 1,062 runs, none of these cut stands of 55 s by more than twice its error of 4 to 8%:

- keeping the first goal, taking the quickest way to get clear, or choosing roomy or random goals;
- avoiding its own trail, lines, or the cells beside robots that it has met;
- keeping to the lanes, cheaper turns, and more or less patience.

Leaving later made a fifth more. Only two things gained about a tenth each, and both were kept: the longer rest, and shunning the cell of a jam by 5 s in place of 15.
A slow vehicle that has backed out of a dead end now also drives off before it tries again. That came from one trace, and its seed (30,016,241) then failed in another place.

## Tracks
Seed 35,001,082 stands for good because of four robots. Two opposite one-way tracks overlap in two stretches, with room for one vehicle each way between them. Each of those two waits for the robot behind the other.
`graph/touching.py` rules out only standoffs of two. Such a layout would have to be refused, or both stretches be held as one.
