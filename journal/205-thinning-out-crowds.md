# 205. Crowds at bottlenecks have to thin out early

## The problem
About 1 in 30 solid fuzz seeds had a long stand. A trial takes 3.5 s, nearly all of it outside traffic. So I ran the fuzzer's floors with navigators alone (`benchmarks/traffic.py`), for 400 s of a load that never ends, at about a seventh of the cost.

## Plain bugs
| what | mend |
| --- | --- |
| A vehicle with 0.5 m/s² needs 3 s for one cell, and took itself for blocked after 2.5 s. | All patience follows from the vehicle's pace. |
| An idle robot kept a berth in a passage for ever, or left one in a lane only for its own line. | It leaves for any neighbour, and rests. |
| A line in the lanes ran across open floor, and with arrows walled off a chute. | Beyond three cells, it goes on only along a wall. |
| Backing out of a passage ended a drive out of a jam. A robot queued on a mouth. One with the right of way turned back. | Each was forbidden. |
| A drained robot changed for ever between two stations, since the lanes to each led nearer to the other. | It keeps to its choice. |

## Crowds
What was left were 12 to 24 robots at one narrow place. They pack its approach, and those that have come through can't get out. These are long stands on the 27 worst of 600 floors, one run each, so 20 either way is noise.

| option | long stands | deliveries |
| --- | --- | --- |
| leave a jam after 22 s | 98 | 1,675 |
| no steps aside | 119 | 1,649 |
| drive against a lane only for a robot that has stood for 10 s | 119 | 1,663 |
| a robot that blocks a crossing rolls on along any lane | 109 | 1,718 |
| those two together | 102 | 1,773 |
| leave after 7 s | 20 | 1,777 |
| the same, and rest for 15 s | 15 | 1,780 |
| **leave after 6 s, only near a bottleneck** | 17 | 1,789 |
| the same, and 3 s longer for each jam that it has left | 38 | 1,757 |

My guess that deflection would keep a jam fluid was wrong. Only fewer robots help. But leaving after 10 s everywhere took sorter.toml from 19,300 to 16,800 deliveries an hour, since on a floor with many ways it only adds traffic.
So it applies near two-way passages, and near cells that the guidance's load passes more than 0.12 times a parcel. The robot must also have seen another move, or it never gets round a row of dead ones. With that, the count is 27.

With every radio mute, solid-peak.toml had two stands of 62 s. Spare robots herded at the same belts, and each change of mind ended their rest. On a small copy, keeping the rest, with a longer one after each refusal, cut stands of 40 s from 32 to 9, and deliveries by 13%.
