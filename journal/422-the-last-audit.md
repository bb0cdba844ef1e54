# 422. The audit after the last change

Both runs had 16 cores, and shared them with simulations that kept the whole machine busy. Their disks were in memory.

## At full size
`python -m audit scenarios/sort-peak.toml --load 360 --drain 1200 --seed 1630`, at e1277e85. The one later change, daf8ec38, is meant only for sites of over 80 induct stations.

600 solid robots and 340 stations met 382 crashes (198 with an old or empty disk), 177 pauses, two cuts of the wire, two splits of the radio and a freeze. Chutes filled 84 times, and were drained 56 times.
Three carriers, two chutes and an induct station never returned. Clients got 63,507 answers about 2,236 parcels.

All 1,609 saved tasks ended truly: 1,468 `delivered`, 120 `cancelled`, 16 `induct_retired`, 3 `carrier_lost` and 2 `eject_down`. The last lost carrier was given up after about 23 minutes.
Promises 1 to 7 held. Nothing was `unconfirmed` and no parcel had requirements, so those two checks judged nothing.

**Promise 8 broke once, in 718 cases, by a delay.** robot-354 stayed within 15 m of eject-122 from second 260 until it unloaded there at 382, while its two other chutes were open.
That chute was full or drained from 234 to 329 and from 339 to 359. It was also killed, with an empty disk, at 274, 314 and 354, and paused at 334.
The robot stood 3 to 10 m away, and first reached the berth at about 325. No other robot lingered there, so it was no crowd. **Why it did not ask the way elsewhere is not traced,** and there is no test.

`skerry check` finds promise 8 kept in that history. It calls the 16 `induct_retired` outcomes breaches of promise 1, and one of promise 7, presumably because a history doesn't show an outside client's retirement.

## The sites
`python -m audit.site --seed 1631 --jobs 32`, at daf8ec38, took 15 minutes. All 159 stories were set up: 269,584 requests, 995 kills, 249 lost disks and 7,020 saved tasks.
It had **5,357 starved seconds, against 130** in the last whole run. 32 sites were too many for those cores, and for eight minutes the idle fleet above ran there too. So this run says little about deadlines.

| promises | failures | trace |
| --- | --- | --- |
| B3, B10, B11, C8, C12 | in the two stories that restore a lone station | [As before](421-which-failures-are-wrong-answers.md). C8 now loses only the time of the pickup. |
| B1, O5, B10, C16 | four tasks in `accept-loss` | As before. |
| C16 | 503 about tasks that didn't exist | As before. |
| C14 | 7 of 61 | None of those parcels was lifted. Six are in the same stories as before. In `full-disks-in-transfers`, a robot's disk filled as it was told to pick, and it was then killed. |
| B5 | 123 of 13,113, in 18 stories | Each within 10 s of a starved second. They were not traced one by one. |
| B6 | 5 of 9,722, in `slow-disks` | Likewise, and bug 225 is known there. |
| C25 | one read | A mirror was still fetching that ledger, 4 s after the site had seemed whole again. It was starved. |
| A10 | 7 of 564 | All at the raise of the level, when every second was starved. One station was `stalled`, and refused work for 6.3 s. Two others took up to 3.7 s. |

To tell starvation from faults, `upgraded-node-by-node`, `keys` and `settings-that-restart` then ran once by themselves, with that seed. They had no starved second, and nothing failed, though A10 judged only 39 writes. That cancels none of the failures above.
