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
In another fixer's campaign, seed 35,747,032 jammed for good: parcels were given up, and two tasks were still open after 7,500 s. None of the four is traced.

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

## Test
Its case in `tests/traffic/test_open_jams.py` is expected to fail.
