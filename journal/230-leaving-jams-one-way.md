# 230. Robots leave a jam towards open floor

## The problem
About 1 in 100 solid fuzz seeds had a long stand (bug 702), and a crowd at a dead end was served in no order (bug 700).

## Method
`benchmarks/crowds.py` runs navigators alone on the fuzzer's floors for 300 s of a load that never ends. Of 955 floors, 19 had a stand of a minute. I traced 17 of the worst, and kept 114 as a *hard set*.
Counts on it vary by about a quarter from run to run. So single comparisons showed little, and I changed to factorial runs: each of 1,000 to 2,600 runs draws every switch at random, and a regression gives each switch's own effect. That took under three minutes for 29 switches.

## What the stands had in common
Robots that gave way chose their directions independently, and met again.

| seen | mend |
| --- | --- |
| A small room behind a door filled, and those in it backed away from those coming in. | Depth counts from open floor, through doors and such *pockets* alike. |
| A robot left a jam by driving into a door. | Those that leave or go to rest have costs of their own, in which a step deeper is very dear. |
| Arrows made a row of wide road two-way, with no rule. | A way back may be 128 cells long there too. What is still two-way is a block. |
| A line shut in the robot in its berth, and parked robots shut the only way out of a field of arrows. | A robot leaves a line in a lane after 20 s. Nobody parks beside arrows. |
| A station called a robot back for a loading in doubt. Its vehicle took the shortest way with no navigator, and two met head on for 854 s. | The navigator routes it. Only the full fuzzer could find this. |
| A route led through its own berth, and a robot stood between a dead one and a charger. | Plain bugs. |

| hard set | stands of 60 s | of 80 s | longest | deliveries a floor |
| --- | --- | --- | --- | --- |
| before | 67 | 13 | 277 s | 40.9 |
| pockets, arrows, leaving a line, and an earlier start for slow vehicles | 32 | 7 | 110 s | 37.1 |
| all that was kept but the last two weights, with crashes on a third of the floors | 14 | 0 | 76 s | 40.5 |

## Each switch by itself
Stands are a score of those over 40 s, with a standard error of 3 to 5%.

| switch | stands | deliveries | kept |
| --- | --- | --- | --- |
| no random steps aside | -8% | -1% | yes |
| leave a crowd after 12 s, not 6 | +21% | +3% | no |
| leave after 13 s, not 22 | -10% | 0 | near bottlenecks |
| a deadline 7 s earlier | -13% | -1% | yes |
| an empty robot rests after its first jam | -12% | -3% | if it met two robots |
| carriers rest too | -17% | -1%, and the longest trip +15% | once a trip |
| rests of 12 s, not 24 | -13% | +1% | yes |
| leave for 10 m, not 6 | -9% | 0 | yes |
| a robot that leaves keeps to its first goal | +14% | 0 | no |
| it hardly minds the lanes | +10% | -1% | no |
| it minds turns less (slow vehicles) | +11% | +1% | the opposite |
| more or less patience; tolls scaled by pace; parking away from bottlenecks | none | | no |

## What failed
- **Patience that grows with age,** as a priority without words, raised the stands from 26 to 45. Never reversing in single file gave 35 for 32. In a crowd, eagerness is better.
- **A deadline that ignored the route** sent slow vehicles on winding ways back and forth with nobody near, until their parcels were given up. The hard set had not shown that.
- **The radio.** In a throwaway trial with perfect delivery, a robot that had been stuck for 14 s kept younger ones away. That halved the stands (25 to 12) for 7% of the deliveries. Resting by sight gave nearly as much, so no message was built.
- **Passing a door like a token.** Robots that had seen others wait there let a stream come out first. Round trips fell from 80 to between 57 and 66, since both sides timed out together.

## The dead end
With 8 robots, the longest trips of twelve seeds were 229-444 s. One long rest in place of two short ones gave 215-337 s, since fewer robots then crowd the mouth. Going straight to the tail afterwards gave 186-278 s.
A robot that had been pushed out went in again blind, sometimes ten times over. It now waits one turn, which took 4 robots from up to 375 s to 51 s. A fourth place to wait was 50 s worse.
With the final rules the longest of 900 s is about 250 s on average, so some seeds still pass 285 s.

## What is left
No rule shortened the longest trip of 12 robots at one door, which stays near 195 s. Slow vehicles (0.5 m/s²) need 30 to 40 s to get out of a crowd, and nearly all stands that remain are theirs.

The full fuzzer gained far less than the hard set. Of about 520 fresh seeds from 30,020,000, four had a long stand (60 to 69 s), against three of 300 before (66 to 178 s). So the deadlocks went, but the rate hardly fell.
Two earlier sets of rules, the second with longer rests and steps aside gone, had one failure in about 700 seeds, of which only the riskier ones were run. I could not tell whether that was luck.
