# The safe speeds of vehicles that have only a scanner

## The problem

The study of [grants](2240-grants-at-crossings.md) had right angles only, and no error of position. It crept at 0.15 m/s for 14 cm, and allowed 0.9 m/s head on and 0.37 m/s against a lane. LIF tracks meet at any angle.

## What was chosen

`model/safe_speeds.py` derives every limit from the vehicle's data, and uses 95% of each margin. For the usual vehicle, at 1.5 m/s and 2 m/s², that is 0.77 m/s head on, 0.18 m/s against a lane, and these creeps:

| angle between the headings | from, before the crossing | to | m/s | takes |
| --- | --- | --- | --- | --- |
| 20° | 2.74 m | 2.22 m | 0.37 | 1.4 s |
| 45° | 1.39 m | 1.14 m | 0.18 | 1.4 s |
| 90° | 0.84 m | 0.66 m | 0.13 | 1.4 s |
| 120° | 1.12 m | -0.13 m | 0.15 | 8 s |
| 160° | 2.74 m | -1.73 m | 0.19 | 23 s |

The test world's vehicles had no contact in 22,000 meetings at these creeps: four data sheets, eleven angles from 20° to 160°, and 500 random timings each, with the errors at their worst. They had none in 4,800 meetings head on.

The study's creep takes 0.9 s, and had no contact at a right angle in the test world either. The derivation is slower because it covers both vehicles' errors, and gives no credit for the time by which a creeper sees the other early.

## What failed

| guess | contacts in 500 meetings, with no warning field |
| --- | --- |
| The right angle's creep serves for any angle. | 40 at 60°, and 137 at 160° |
| A creep through the field's margin is enough at any angle. | 98 at 120°, and 310 at 160° |
| Three times the speed is still safe. | 36 at 90° |

The first head-on limit, 0.96 m/s, used the whole margin and forgot that a vehicle may speed up before it responds. It had a contact in 30 meetings.

## What is not covered

- **Obtuse crossings are slow,** so they should have an owner, or the main axis should go to the busier way.
- **At a shallow or obtuse angle the creep begins over a cell before the junction.** The navigator must ask for its grant before that, and the tracks must be straight there.
- Curves, turns on the spot, and tracks that cross or come close without a node have no rule yet.
