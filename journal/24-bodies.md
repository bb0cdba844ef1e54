# 24. Bodies and batteries in a world that still doesn't tick

**Problem.** Robots were to brake, turn and run down, while the processor budget was being halved. The world was cheap
because a position is a function of the last trip and the time ([21](21-physics.md)), and we wanted to keep that.

**Motion.** A trip is still one fact: a list of moves, now with a heading and a starting speed. Every machine works out
the same phases of constant acceleration from it. One robot's position is a bisection. For all robots at once, the arrays
hold only each robot's current phase, and the few whose phase has ended are refreshed when the arrays are read.

**Batteries and lines** need no fact of their own except `Flat`. A charge is linear between two changes of what the robot
does, and the robot's one timer also fires when it will run flat or get a place. The price is that the line for a place
lives on one machine, so swap times and batteries are refused across machines. Sharing them would need one author for each
line, and a round trip before a robot may count a berth as its own.

**Routes with the fewest turns.** The options were a search over cells and headings for each trip, which is slow in Python
on an open floor where thousands of ways tie, or a second field beside the distances. We built the field. A cell needs one
leg more than the best cell that a straight downhill run reaches, which is a running minimum along rows and columns, and
NumPy does one direction in one call. Tests hold it against Dijkstra's algorithm on random mazes.

| Hallbrook with 80 chargers | |
| --- | --- |
| legs between an eject and an induct station, on average | 2.5 (the routes without bodies have some 29 turns) |
| building the tables of legs and of the chargers' distances, once, before the fork | 0.7 s |
| share of a `sim` of real-peak under central: routing; berths and batteries; all reports with them | 3%; 3%; 6% |

Nodes use the same fields: a trip takes `steps x cell / v + legs x (v / a + turn)`. The tables hold steps and legs, not
seconds, so that robots of different speeds share one copy. That formula allows one quarter turn for setting off, and
overrates legs shorter than v²/a. On the real floor's figures the error is at most 0.5 s and 3 ms a leg.

**A wrong start.** The first plan was to cache a whole-floor field for every goal, as the old router did. On sixteen halls
one such flood takes 40 ms and 845 kB, and every stop order needed one. Now any goal but an induct station is flooded
in a box around the trip, which grows until the way found is no longer than any that leaves the box could be. The box
then holds every shortest way, so routes without bodies are the same as before.

**Where the format is silent,** we chose: robots start facing north; a turn that has begun is finished; among equal ways,
the least turn to set off, and corners in the middle; nobody moves up into a berth during a freeze; a robot that runs flat
while it plugs in keeps the charger.
