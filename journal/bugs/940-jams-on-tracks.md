# 940. Jams on LIF tracks (open)

## How it shows
The fuzzer finds it. We traced about twenty layouts, and found six kinds. Two are fixed: [1470](1470-a-robot-circled-before-a-dead-one.md) and [1472](1472-two-robots-shut-each-other-in.md). These are left:

- **Three or more wait for each other at crossings** ([1471](1471-a-circular-wait-at-crossings.md)).
- **A robot never gets a crossing.** Its next cell touches many others, and passing robots always hold one of them. They can't see that it waits. In seed 35,400,134 the carriers that circle before a chute keep the robot in its berth for ten minutes.
- **Robots that leave a jam meet in single file,** and turn back and forth (seed 35,400,318). Where tracks overlap, five can bar each other's every way (seed 35,400,280).
- **A robot that finds a line full laps a one-way ring,** and may find it full on every lap.

Those two fixes and the attempt at 1471 together did not lower the fuzzer's rate. Of 166 solid seeds with four robots or more, from 35,400,000 to 35,400,330, 11 failed before them and 12 after.

In seed 35,200,005 a carrier was given up, since no station had a report from it for minutes of a jam. The stations can't tell that from a dead carrier.

At 5e405653, three of 152 fresh solid seeds from 35,170,000 had long stands: 35,170,021, 35,170,031 and 35,170,113. That counts fleets of any size, so it shows no gain.
In another fixer's campaign, seed 35,747,032 jammed for good: parcels were given up, and two tasks were still open after 7,500 s. The first three are not traced.

### The jam for good of seed 35,747,032
We traced it at a9d99b09. It is the second kind above, in a form that feeds itself.

1. The loop of induct-0 crosses other tracks twice. Its line crosses the carriers' way to the chute, and its way out touches the lane by which they come.
2. The line is full, so three carriers can't cross it, and three empty robots can't join it. All six drive off and come back, as the rules for a jam say.
3. Their laps lead past the berth's way out. In each of 579 samples, a second apart, one of them stood on a cell that touches it.
4. So the robot in the berth never leaves, and the line stays full.

With navigators alone on those cells, that robot was still in its berth after 600 s in 10 runs of 10. Without the last robot of the line and the four that circle nearest to the berth, it left within 2 s.
At 163ac5b5 the whole seed ends every task by 1,078 s, with long stands. Only its history has shifted, and nothing is fixed.

## What was tried and failed
These are navigators alone on 34 hard layouts, with each rule drawn at random in about 300 runs. The standard error on stands of a minute was about 10%.

| rule | stands of a minute |
| --- | --- |
| Routes avoid junctions that touch a bay or a dead end. | -15% |
| A robot doesn't wait for a full line on a cell that touches another track. | -12% |
| A robot in the way costs more from the start. | -23%, and -6% when repeated |
| A robot waits for one move before it plans again. | -21%, and -5% when repeated |
| Vehicles that ask for touching cells at once draw lots. | +7% and -5% |
| Nobody backs out of a one-way passage for 25 s. | 0 |
| Those that leave a jam keep off unused tracks (102 runs each way). | +1% |

None is clearly more than noise, so none was kept. A crossing that serves in turn needs vehicles that tell each other what they wait for.

These rules were tried on the jam of seed 35,747,032, in ten runs of 600 s each.

| rule | runs in which the robot left its berth |
| --- | --- |
| None. | 0 |
| A rest or an escape ends only on a cell that touches no other track. | 0 |
| From its third jam on one trip, a robot stays away for longer each time. | 0 |
| Both of those. | 0 |
| From its third jam, a robot stands for 20 to 40 s on a cell that touches no other track. | 1, after 547 s |

None was kept. The floor has no parking, so a robot that stays away goes on driving round the same ring. The rules for a third jam also acted only about eight times in a run.
A line that ends before the crossing was not tried. Its head could not see whether the berth is free.

## Test
Its two cases in `tests/traffic/test_open_jams.py` are expected to fail. `test_a_robot_gets_out_of_a_berth_whose_line_crosses_the_way_of_others` is the jam for good.

## With lanes and lights
The rules that this entry describes have been replaced, and the bug is still open. [Entry 2520](../2520-lanes-and-lights.md#what-it-achieved) has the figures.

Long stands became more common. Navigators alone shuttled for 400 s on 142 layouts with 8 or more solid robots, from the first 700 LIF seeds, once on each.

| rules | layouts with a stand of 60 s | of 45 s | longest stand |
| --- | --- | --- | --- |
| f3c79fae, which has those of 0.4.0 | 7 | 13 | 322 s |
| Lanes and lights | 12 | 26 | 141 s |

The whole fuzz seed 35910002 also has a stand of 61 s now, which was not traced.

## Since then
[Entry 2900](../2900-backing-out-and-feeding-a-bay.md) sorts these stands by cause, and removes two kinds. On 167 layouts, those with a stand of 60 s fell from 11 to 7, and those with one of 45 s from 32 to 14. The rules of 0.4.0 were not run on that set.
The marked tests still fail. Fuzz seeds 35920018 and 35920020 had stands of 69 and 63 s while that work was under way. The first had one before it too. In the second, a slow robot lost a meeting in a passage and circled in a small loop.
