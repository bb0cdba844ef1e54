# 3451. Auditing vehicles with bodies, and the last audit of 0.5.0

## The problem
The audit's vehicles passed through each other. So only the test bed's own checker, on the test bed's own vehicles, had judged promises 7 and 9.

## What was added
- **VDA 5050 vehicles with bodies and scanners,** on a site that `skerry init` has made. They keep the assumptions of docs/scanners.md, share no code with the test bed, and have no warning field. Each is 2 cm from where it believes that it is. Six of them, with two load positions each, serve three Modbus belts.
- **The audit's own geometry,** which judges contact (N1) and the stands of loaded vehicles (N10). `python -m audit.run` applies it to the poses of a finished `skerry run`.
- Stories for the name and the reach of a paused place (F8, F9), and for a pause within a pause.

## Before the last fixes
Fifteen sites at ac1807d3, e47f7e90 and d13c0a46 had 891 saved tasks, 84 kills and 31 lost disks. They found [bug 3450](bugs/3450-a-paused-vehicle-drove-to-its-cells-middle.md), by which a vehicle set off in the middle of a pause. They also showed that a paused vehicle under traffic control drives to the end of its order, which the manual now says.
The other failures were B5 five times on starved cores, and C16 twice and C18 three times, as audit/README.md describes.

## The last audit, at f7e53c36
It played 23 of the 191 stories: all 15 about bundles, pauses and scanners, six of random faults with stand-ins, and one each of blind stands and of lost carriers. It had seven cores, which a full test run and other work shared.

| seed | stories | saved tasks | requests | kills | stops | cuts | lost disks | failed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 34511 | both with scanners, for 300 s | 127 | 20,462 | 38 | 0 | 1 | 15 | nothing |
| 34512 | `scanners-under-faults`, for 300 s | 53 | 15,635 | 17 | 15 | 2 | 6 | F1 once |
| 34513 | the other 13 of bundles and pauses; two could not be set up | 650 | 35,389 | 64 | 14 | 7 | 9 | B5 18 times, C25 14 times |
| 34513 | those two again | 135 | 21,444 | 0 | 0 | 0 | 0 | nothing |
| 34513 | the seven that had missed deadlines, again with less load | 435 | 54,216 | 56 | 25 | 4 | 13 | M4 twice |
| 34515 | the other eight | 680 | 22,592 | 67 | 7 | 16 | 29 | B5 19 times, B6 4 times, C18 and B10 6 times |
| all | 31 sites | 2,080 | 169,738 | 242 | 61 | 30 | 72 | |

**No task was lost or picked up twice, no outcome was false, and no vehicles touched.** The three sites with scanners had 400 close passes, and 72 loaded stretches with no long stand. The least gap was 8 mm.

| failure | cause |
| --- | --- |
| M4 | The product: [bug 3452](bugs/3452-a-trip-outlasts-a-visit-to-the-reject-lane.md), which is open. |
| F1 | A vehicle crept on for 2.4 s and 0.5 m after `skerry pause` had ended, on an order from before. The manual allows that now. The check is unchanged, and allows 1.5 s. |
| C18, B10 | Submissions with no stamp got 428 after an evacuation, which the manual allows. |
| B5, B6, C25 | Each came within 10 s after a node had been starved. Agreement took up to 6.6 s in the cases that were read. **That is no pass.** The seven stories of bundles kept all three when they ran again. The five stories of seed 34515 that missed B5 or B6 did not run again. |

Playing thirteen sites and a fleet at once on those cores was a mistake. Some nodes took a minute to start, which is why two sites could not be set up.

Real runs of audit/scanners.toml have 24 vehicles with two positions. The checker and `audit.run` both found nothing in them.

| commit | seed | delivered of saved | crashes and pauses | close passes | least gap | longest loaded stay |
| --- | --- | --- | --- | --- | --- | --- |
| e47f7e90 | 34506 | 114 of 114 | 48 | 265 | 36 mm | 20 s |
| f7e53c36 | 34514 | 104 of 104 | 47 | 287 | 39 mm | 21 s |

## What was not judged
- **Promise 7** for empty vehicles, for vehicles with holds, and on crowded floors.
- **Promise 9** on tracks, with another data sheet, with a drifting error of position, or across a change of the floor. On the deployed sites, eject stations had no radios.
- **Promises 3 and 4** on sites of five induct stations, as above.
- **Promise 10,** "A fault stays where it is", and the brief's figures at 600 robots.
- Write-offs, restored disks, retirements, keys and slow disks, whose stories were not played.

By id, these 62 had no case at f7e53c36: B4, B14, B15, C14, C27, C28, C31, C33, C34, O2, O3, O5, O6, O10 to O13, O16 to O28, S3, S5, P7, P14, P16, D1 to D5, T3, T4, T9, T10, T12, A2, G1, G6, G8 to G14, N2, N3 and N5 to N9.
