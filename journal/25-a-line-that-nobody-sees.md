# 25. A line that nobody sees

**Problem.** Several berths were easy: a station already started one loading at a time and let the belt decide, so it
only keeps a list of times in place of one. The swap time was not. With it, only the robot in the berth has the dock link,
and four rules had rested on every waiting robot's being heard.

| the old rule | what it does with a hidden line | now |
| --- | --- | --- |
| A robot with no goal stays where it is. | It blocks an eject station's only berth for ever. A drained robot, which parks at an induct station to listen, blocks that. | It steps aside. A drained one comes back every 30 s. |
| A carrier that can't be cleared holds up the others for 0.3 s. | It holds them up for its whole patience of 420 s. | It gives way after 5 s and joins the line again. |
| A carrier gives up after 270 s of silence. | If the wait in line counts, a long line at a healthy station sends good parcels to the reject lane. If it doesn't, 16 carriers at a dead station take 72 minutes, one after another. | Time in line counts only between two turns in which the station was silent, and for a quarter of the patience at most. |
| The eject station says which late carriers are not there. | It says so of everyone in line, and their tokens are voided. | It says nothing until the berth has been unused for longer than any line could leave it. |

We considered letting a vehicle see how long the line is, or whether it moves. A real one may, but the format gives
it no such sense, and a rule that rests on it would be reading the emulator's truth.

The last rule has a price. At an eject station that is never idle for half a minute, a lost carrier's parcel stays
overdue and gets no outcome. We took a late outcome over a parcel that is rejected for having queued.

## What the fuzzer found
Half of its cases now draw bodies, berths and a swap time, and half of those batteries, from dice of their own, so every
other draw of a seed is as it was. 3,000 seeds passed at once, which said little: its fleets are small, so lines are short.
With 8 more robots, 3 berths and a burst for one eject station, 2 of 400 seeds broke promise 1.

- **Our own mistake.** To keep the eject station's patience for a clearance across a carrier's turns, we had counted the time
  since its first turn. A carrier that lost one turn to a lossy link, and then stood in line, was turned away without a
  second question. Now only time in the berth counts. The story is a test in `tests/sim/test_real_floor.py`, and 400 more such seeds passed.
- **A fleet that is all flat** leaves parcels on the belts with no outcome. That is the truth, and no station can mend it, so
  the checker leaves those parcels unjudged and says so. It does that only if every robot is flat or down at the end.
- **Central went round in circles** on batteries that were small for the floor ([62](62-central-charges.md)).
