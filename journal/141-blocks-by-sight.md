# 141. Doors and dead ends, with a sight of one cell

## The problem
A robot can't see into a passage, can't tell whom it has met, and may have no radio. Clocks differ by 30 s, so there are no time slots either. All that it can signal is to stand somewhere, and all that it can decide is how long to wait.

## Method
Robots with only a navigator shuttle between a belt and a chute for 900 s (`tests/traffic/drivers.py`). On one floor the way leads through a door of 7 cells, and on the other the chute ends a dead end of 7.
Each entry is the longest single trip in seconds over four or five seeds, and then the range of round trips made.

| option | door, 6 robots | door, 12 | dead end, 4 | dead end, 8 |
| --- | --- | --- | --- | --- |
| A. One direction waits 0.7 s and the other 5 s, each 2.5 s more for each time that it has backed out. The rule for jams fires after 30 s everywhere. | 502 | | 406 | |
| B. 0.7 s and 12 s, and more only from half way after three retreats. Waiting before a block resets the clock for jams. | 105; 59-62 | 551; 57-83 | 61; 50-51 | 396; 50-51 |
| C. As B, but the clock runs on, to 48 s, from an anchor 7 m away | 210; 59-60 | 900; 41-61 | 61; 50-51 | 760; 33-37 |
| D. As C, measured over a trail 6 m across | 211; 54-61 | 560; 42-70 | 61; 50-51 | 767; 31-35 |
| **E. As D, but a robot whose turn has come goes in** | 151; 58-62 | 711; 51-64 | 61; 50-51 | 789; 47-49 |

In A, a row of three robots needs longer to reverse than the other side's patience, so both sides backed out at once. And the rule for jams took robots out of a dead end that they had just been let into.

B is the fastest, but lets a robot hover at a mouth for ever: fuzz seed 30,000,065 had one stand for 75 s before an idle robot in a dead end. E gives up about a fifth of an overloaded door's throughput for that.

Four more ideas for the door gained nothing. With 6 robots, on other seeds, E's longest trips were 95 to 209 s.

| idea | door, 6 robots | door, 12 |
| --- | --- | --- |
| back out straight onto the first place, in place of a loop by the exit | 256; 51-60 | 530; 55-68 |
| hardly any pause on the first place | 179; 50-59 | 810; 27-61 |
| outwait the others anywhere in the door, after two retreats | 437; 29-61 | 809; 21-38 |
| never leave a jam through a door | 284; 53-63 | 628; 56-69 |

So the story test's bound of 150 s for 6 robots holds for its five seeds, but not for all.

## What is left
A dead end works at its capacity of about 200 an hour, since a robot that has queued behind another knows when that one went in. But those that find the places to wait full come back in no order, and nor is a crowded door fair. That is bug 700.
I see no rule by sight alone that orders more robots than there are places to wait. A longer row of places, or the radio as a hint, would be the next things to try.
