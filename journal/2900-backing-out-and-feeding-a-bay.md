# 2900. Merges, backing out, lights, and how a bay is fed

## The problem
Strict lanes had made long stands on tracks more common ([940](bugs/940-jams-on-tracks.md)), and the other jam bugs were still open. In season.toml a bay with a backlog loaded a parcel only every 3.8 s.

## What the stands were
Navigators alone shuttled for 400 s on 167 LIF layouts with 8 robots or more. For each second of the longest stand of 45 s or more, we followed the chain of waits to its end.

| the chain ended at | share |
| --- | --- |
| a moving robot, over a cell that touches another track | 21% |
| the robot itself, which was turning or driving to and fro | 20% |
| a robot at a light | 19% |
| two head on, in a lane | 15% |
| a moving robot on the same track | 12% |
| two that barred each other at a merge | 5% |
| a longer circle, a passage, or a berth | 8% |

## What was kept
*Excess* is the sum of each robot's longest stand beyond 30 s, up to 90 s, on 43 hard floors. Differences under 15 s are noise.

| change | without it | with it |
| --- | --- | --- |
| Two that come to one junction no longer count as meeting head on, so their cells touch (excess). | no clear change by itself | |
| A vehicle with holds leaves single file after 6 s, and may do so against the lane. It waits only 30 s there for a light, and rests further off (excess, with the row above). | 132 s | 73 s |
| An earlier form of that, but only after two hold-ups. | 65 s | 84 s, so it was dropped |
| A robot that anybody has held up in the last two minutes heeds a door's light (longest trips of 12 robots, 8 seeds). | 135 to 299 s | 125 to 192 s |
| The same on bug 2032's cross. | 267 to 434 s | 251 to 324 s |
| A ticket dates from the start of the trip (seeds of 20 with a trip of over 285 s at a dead end). | 3 | 1 |
| A robot that expects a line joins it at one of four places, by lot (parcels an hour at a flooded bay). | 1,070 | 1,100 |

With all of them, 7 of the 167 layouts have a stand of 60 s where 11 had one, and 14 have one of 45 s where 32 had. The robots make 2% fewer trips there.

We also found a robot that stood for good. A light had turned it away, and its only way out led through that light. It now runs the light.

## What failed
- **Feeding the berths only through the line, at places 4 to 7** (53babe93). A flooded bay loaded 1,180 parcels an hour in place of 1,050, and the limit of two berths is about 1,270. With one belt and navigators alone, the mean belt wait fell from 6.1 to 3.3 s.
  But in the first 330 s of season.toml (seed 91) it rose from 7.2 to 8.0 s, its p99 from 36 to 40 s, and the gap in a backlog from 3.8 to 4.1 s. Two thirds of the parcels there go to a robot that has bid ahead, so the line is short, and the longer way probably counts in full. A faster bay needs longer lines first.
- **Rolling up behind the leaver** was only calculated. A vehicle must be able to stop on the line's head, so it gains at most 0.2 s.
- **Giving way once at a crossing,** so that the other track gets a turn, changed the excess from 99 to 105 s and cost 4% of the trips.
- **Turning round at once when blocked against a lane** gained nothing. Nor did keeping a leaving robot's route for longer.
- **Staying away for 15 to 40 s after every jam** cut the excess by a third, but cost 11% of the trips.
- **Heeding the light of a dead end in any traffic** starved one robot for 822 s.

## What is left
No marked test passes. On the ring of seed 35,001,082 a junction touches 8 m of track, and each slow vehicle holds it for 24 s. Three tracks want it, so even strict turns would leave each queue still for 72 s.
Slow vehicles in a crowd still spend half of a stand on their own turns. A passage still has no strict order, since no ticket is sent.
