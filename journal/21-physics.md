# 21. Physics as facts, and where FORMAT.md left us a choice

A fleet on several machines must go on when any one of them is lost, so there can be no world server that all
depend on. Each machine keeps the whole floor and decides only for its own nodes. A decision is a *fact* (a trip,
an admission, a handover, a drop, a fault), which the others apply. Position is a function of the last trip and
the time, so driving costs one message a trip, and nothing ticks.

Each fact has one author, so order matters only within an author's stream. Two races remain:

- A station starts loading a robot that, on another machine, has just set off. The handover stands; the robot's
  machine holds it where it is until loading ends.
- A third machine hears of a drop before the handover. A deck is kept as handovers *less* drops, which commutes.

A trip carries its moves, a byte each, so that those who follow need no distance field: six halls' 2,040 fields
would take 650 MB in every emulator shard.

## Choices
They bear on the figures, and are the same for every strategy.

| FORMAT.md says | we do | why |
| --- | --- | --- |
| robots drive shortest paths | of equally short ones, that nearest the straight line | the first that a search finds would line all robots up along the same walls, and flatter or crowd the radio |
| a robot that goes down at a dock is pushed clear after 10 s | it blocks the dock meanwhile if it was being served, or was first in line at an idle dock | robots behind it in the line are not in the dock, though the model has them on one cell |
| a crashed or paused robot stands still | on the nearer cell; a freeze stops it exactly where it is | else it could wake up believing that it is on a dock which can't serve it |
| the parcel goes along "if loading had begun" | loading can't begin on a robot that is down | its conveyor has no power |
| a split takes the `count` robots farthest west | those that run; one that is down belongs to the side where it stands | "a node that is already crashed or paused is not drawn" |
| the seed fixes who is hit | each strike shuffles all nodes by the seed and takes the first that match | strategies then lose the same robots wherever their states allow |
| "busiest" is the highest arrival rate at that time | while no load runs, the most tasks planned in all | a burst has no rate |
| the harness retires a station that never returns | also one that is paused, or cut from the wire, for good | otherwise its tasks never get an outcome |
