# 204. Right of way by depth, and turns at a dead end

## The problem
[141](141-blocks-by-sight.md) left a crowd at a two-way passage unserved for up to 13 minutes (bug 700). Its rule had four kinds of patience, and fitted no maze.

## Method
As in 141: robots with only a navigator shuttle for 900 s through a door of 7 cells, or into a dead end of 7. An entry is the range of the seeds' longest trips in seconds, and then the round trips made. Rows have four seeds, and the last of each table twelve.
The rules were tuned on those seeds. Each row adds to the last one that was kept.

| a door, 12 robots | longest trip | round trips | kept |
| --- | --- | --- | --- |
| before | 711 | 51-64 | |
| The robot nearer to a mouth backs out. | 281-397 | 62-65 | yes |
| All come in single file, along the places to wait. | 358-413 | 58-66 | yes, for the dead end |
| A robot that has waited insists, and a newcomer yields. | 445-742 | 28-35 | no |
| Those that come out turn on the mouth, so the first that waits sees them, and it waits for a gap. | 217-252 | 67-72 | yes |
| A shorter gap, and quicker yielding. | 135-283 | 81 | yes |

Insisting failed in every form. I expected convoys to alternate by themselves, but soon everybody had waited, and two rows then outwaited each other. Even insisting only after three setbacks gave 143-884 s and 45 round trips.
With no door at all, the same floor gives 73-112 s and 136.

| a dead end, 8 robots | longest trip | round trips |
| --- | --- | --- |
| before | 789 | 47-49 |
| The depth rule, and rests that get shorter with each refusal. A bug let robots skip the queue after a rest. | 367-576 | 30-37 |
| A robot takes a place only if its turn comes within its minute, and times the one ahead from when that left. Newcomers get no third place. | 277-375 | 52-54 |
| Rests of 2 and 0.7 turns, and 53 s in place of 50. | 238-481 | 52 |

With 6 robots the last row is 136-228 s, and 220-470 s if newcomers may take the third place and rest for 1.5 turns once.

## Not done
- **A traffic light** would be fair, and by calculation pass about 110 round trips. It needs a clock that all robots share, which only some strategies have.
- **Accepting a passage that has no place to wait,** with a random rest after each retreat. Of 24 such floors of rubble, 8 had a long stand or a parcel 300 s late, against 2 of 40 others. So they are still refused.
