# 2980. Auditing several load positions, pauses and dispatches

## The problem
Robots can now carry four parcels, an operator can pause them or send them away, and VDA 5050 vehicles get traffic control by default. The audit knew none of this.
Its only sites with real parcels had blind stands, where a robot takes one parcel, so giving its vehicles positions would have shown nothing.

## What was added
The promises M1 to M6 and F1 to F7 in [the list](../audit/PROMISES.md#several-parcels-aboard) come from the manual. Eleven stories in `audit/site/stories/bundles.py` try them.
The belts and some chutes have Modbus controllers, written from docs/drivers.md alone, which worked at the first attempt. The hall keeps each parcel's position, and the vehicles note when they move.

## What it found
| failure | who was wrong |
| --- | --- |
| C7: a parcel that was dropped from the wrong position lies in a chute, and ends `carrier_lost`. | The product: [bug 2981](bugs/2981-a-restart-forgot-that-a-parcel-may-be-in-a-chute.md), which is fixed. |
| C12: such a parcel reads `waiting` again, just before it ends. | The product: [bug 2982](bugs/2982-a-parcel-in-the-wrong-chute-waits-again.md). |
| M4: a parcel has the trip of another, which had been delivered before it was picked. | The product: [bug 2980](bugs/2980-a-parcel-keeps-the-trip-that-left-without-it.md). |
| C5: a 429 with a place free, after a pick in which the dock link was cut, or which used the wrong position. | The audit. The station can't know then that the pick has ended. No earlier story had done either at a full belt. |
| C5: a 429 with a place free, up to 8 s after the restart of a robot that was killed in a pick. | Neither, by the manual: `loads` counts only after 3 s, and without the vehicle's word the belt's sensor counts after 14 s. The check is unchanged, and still fails there. |
| B2: two parcels that went to a reject lane without their labels, just before a pause, had no outcome 5 minutes after the resume. | The product: [bug 3060](bugs/3060-a-pause-holds-a-free-robots-old-lease.md). After a resume, stations wait `standstill_max_s` for any carrier that is not seen with its parcel, even one that has since been loaded again. The audit did not wait that long. |
| P2: a parcel went down a chute whose button was pressed in the drop. | The audit, which took the end of the hall's drop for its beginning. |
| Vehicles that had finished a pick of nothing never worked again. | The audit, whose staff restarted the robot. The manual and the log say "restart it", and mean the vehicle. |
| C26: a parcel went to a reject lane after its neighbour had fallen beside a chute. | The audit, whose hall had not noted that mishap for the whole deck. |

`parcels-jump-the-line` no longer fails C12, so bug 2711 is fixed. It still fails C9, G3 and G5 as audit/README.md describes.

## The last run
At 6cce91b7, with the fix of bug 2981, the eleven stories ran once with seed 7: 81,716 requests, 748 saved tasks, 93 kills, 24 stopped processes, 4 cuts and 36 lost disks.
No task was lost or picked up twice, and no outcome was false. B2 failed twice, C5 four times and C12 once, as the table describes.
The machine was short of processors throughout. In two earlier runs B5 missed its 2 s by 0.2 s while a node was starved, which is no pass.
