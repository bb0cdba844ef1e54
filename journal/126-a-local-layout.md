# 126. Lanes, bays and blocks from nothing but a cell's surroundings

## The problem
A throwaway simulator of solid robots had shown that one-way lanes and bays are enough to keep a fleet moving without the radio. Its layout could not be used as it was:

- Each run of cells took the direction opposite to the run before it, so one closed aisle could turn round every lane beyond it. Robots with the old and the new plan would then meet head on all over the floor.
- A bay's direction depended on the distance to all chutes.
- It had no rule for passages of one cell or dead ends, where robots stood for up to 620 s.

## What was built
**Lanes by parity.** The direction of a row is its number's parity, which no change can alter. Alone, that fails for aisles of one cell at an even pitch, which all run the same way. Those use `coordinate // pitch`, with the pitch measured to the nearest parallel aisle.

**One repair rule for everything else.** Each lane must have a short way back. A lane that has none is on no other's short way back, so it can be turned round safely. The same rule mends the corners that parity makes into sinks, makes two doors run opposite ways,
gives a ring one direction, and finds the doors that must stay two-way. It also gives the guarantee that lanes connect whatever the map connects.
The shortest repair is wrong at the end of a dead end two cells wide: it turns both lanes round, and traffic in and out then shares one rung. So turning a lane round costs 8 steps.

**Bays that do no harm.** A bay is accepted only if a body of two by two cells could still get past it within four cells. That one test keeps bays from closing doors, narrowing aisles or walling in each other's exits, and in a dead end it gives the line one side and the exit the other.

## What failed
- The first stations to choose took the cells round their neighbours: 11 of a dense floor's 28 got no bay. Now the two cells round a station are its own.
- Lines were kept off cells that are only one wide. Behind Hallbrook's chargers they then stuck out across the main aisle.
- Letting a bay close an aisle, if the next one is within 20 cells, gave all 30 stations of the ell a bay instead of 22. It delivered 11,102 parcels an hour against 11,062 (four seeds), and looked absurd. It was taken out.
- Empty dead ends made blocks that nobody needs, and stations at their mouths lost their exits. They are now dropped from the road first.
- The first block took all three of its places to wait before the next had one. With each getting one first, and a search of 12 steps instead of 6, refusals for that cause fell from 9% of random floors to 3%.
- The other parities, and a chute's line of one cell, changed deliveries by up to 3% either way, which is about the noise of two seeds.

## Measured
How far from a change anything differs, in cells. Changes were a closed aisle of 9 by 3 cells, or an added station; half were within 6 cells of an induct station.

| floor | changes | median | p90 | most |
| --- | --- | --- | --- | --- |
| Hallbrook | 100 | 6 | 12 | 26 |
| a sorter with aisles of 2 m | 100 | 7 | 17 | 33 |
| three rooms with narrow doors | 100 | 6 | 15 | 23 |
| the League of Robot Runners' long corridors | 40 | 8 | 14 | 19 |

Of 3,000 random floors that no test uses (shelves, rooms and rubble, three in ten with arrows), 2,732 were laid out and kept every rule of `tests/layout/rules.py`. 170 were refused for a charger or parking cell in the way, 94 for having no place to wait, and 4 for having no place to pass.
Those with no place to wait that I looked at were rubble, with two blocks meeting in a space of a few cells. Some could perhaps work.

[127](127-guidance.md) has the deliveries. They say nothing about two-way blocks, for which that simulator's robots have no rule. Those are checked only for their shape.
