# 146. Auditing what is new in 0.3.0

## The problem
The audits dated from 0.2.0. The authors of 0.3.0 had edited them for their own changes, and nobody had run them whole.
Somebody who wrote none of the code listed the new promises from the documents (C29 to C34 and O16 to O28 in [the list](../audit/PROMISES.md)), and added 11 stories.

## The authors' edits to the audit
Most matched the documents. These excused more, and were narrowed:

- A seal excused `unconfirmed` for every task of that ledger, for ever, even one saved in the next volume or one whose outcome all replicas had long noted.
- A drain excused an interrupted loading even if the drain had been refused, and before `give_up_s` had passed.
- A reject lane excused it after any crash of the chute, even one from before the pickup.
- Three frozen promises had been reworded (C20, O3 and R2). They have their words back, and what is new has ids of its own.

## Faults of the audits themselves
- **`false-rejection` and `false-visits` could not be set up.** Their flood no longer filled the chute's store. The first guess was that the ledger's quick refusals left no entry, but cutting the wire changed nothing.
  The flood moved on before the chute had asked for a permit. It now waits for that, and the store must still be full.
- **C14 failed in `false-rejection-after-a-crash`** for the answer that promise 1 now asks for. A chute that a story kills with a permit is now judged by C34.
- **The site audit could not tell starvation.** Its own timer never stalled, though nodes took up to 15 s to start. It now reads how long each node waits for a processor, and ends with status 3 if only deadlines were missed then.
- **The fleet audit assumed a loading in one step.** It failed "to the robot named" 94 times of 94, since a station drops a task from its view once a vehicle has agreed, 14 ms before the lift in the case that was traced.
  It failed "429 only when full" 42 times of 169, since a parcel keeps its place until its lift has ended. It now asks for the view at the agreement, and for no other robot until the lift. The same record then had no finding.

## The runs
All were on one busy machine of 32 cores. Random faults lasted 120 s.

| commit | seed | what | requests | found |
| --- | --- | --- | --- | --- |
| e0ac780d | 1461 | the 119 old stories, 6 stations, on 6 cores | 208,935 | The known failures below. Starved or stalled: B5 and B6 in four more stories, and O9 once. Faults of the audit: two stories not set up, and C14 once. |
| e0ac780d | 1463 | the new stories, and one with new checks | 14,145 | Nothing. |
| a commit that was later rebased | 1464 | random faults, with and without pruning, 3 stations; the two floods | 9,364 | No pass. The machine's disk stalled for 10 s, and both sites failed deadlines at once (B5, B6, O9, refusals put off). The audit then started a node that no plan had (O15). Neither flood was set up. |
| 803f633f, before its commit | 1465 | the two floods | 115 | Nothing. |
| 803f633f | default | the fleet audit, `small.toml --load 90` | 6,409 | Its own two faults, above. No cancel got 409, so that check judged nothing (status 4). |
| 56b69056 | 1466 to 1468 | random faults, with and without pruning, 3, 4 and 6 stations | 27,474 | Nothing. |
| 61180560 | 1470 | all 130 stories, 6 stations, 34 at a time on 18 cores, with their disks in memory; 10.5 minutes | 224,427 | 19 of 86 judged promises had a failed case, none of them put down to starvation: the known failures, and the two below. |
| f3cf379a | 1471, 1472 | random faults with pruning, 3 and 4 stations | 9,978 | Nothing. |
| f3cf379a | 1473 | the same, 6 stations | 7,889 | The known failure of C16, 7 times. |
| 5f0c23a4 | 1474 | random faults for 60 s, and five stories of write-offs, belts, pruning and the upgrade, with disks in memory | 6,496 | Nothing. |
| 6b8b940c, after the last fix | 1480 | all 130 stories, as for seed 1470, on 16 cores | 239,686 | 13 of 86 judged promises had a failed case, all in the stories of the known failures below. C16 also failed in `late-datagrams` and `several-berths`, for the same cause. |

The run of seed 1470 also showed these:

- **A seal can turn an acknowledged task into 410 `written_off`** (B1, C21, and B10, C16, C23 and O5, which follow from them; `dead-majority-comes-back`). Three of six stations died 45 ms after its 201, and a survivor still read it as `waiting`.
  After the write-off it was in no list, and it came back as `unconfirmed` when the three started. The ledger's documents allow that, and the table of limits now says so. The audit does not excuse it.
  C14 failed there once through the new check, for a task that had only got 503. A seal's excuse now goes by the time of the submission.
- **Two 429s came from a belt with three parcels of four** (C5, `lossy-docks`). The station had been killed 1.3 s into a lift, under 40% loss, and heard its result 0.08 s after them. The check allows no time for lost datagrams, and was left as it is.

Of the four stories of seed 1461 with late agreement, one ran in the disk's stall. In the one that was traced, a restarted station had no view for 2.2 s after it had started, as in the twelfth run. That starvation caused this is inferred from the load.

## The known failures
Each is in [the known issues](../docs/known-issues.md), and the audit goes on failing for it. So a whole run ends with status 1.

| promises | stories | cause |
| --- | --- | --- |
| C14 | `kills-in-loading`, `kills-in-confirming`, `belt-forgets`, `full-disks-in-transfers`, and now and then any power cut | A robot with no load sensor is killed just as it is told to pick. Its task ends `unconfirmed`, with the parcel on the belt. |
| B3, C8, C12, B10, B11 | `lone-station-restored`, `lone-station-restored-to-a-hold` | A site with a single copy is restored from a backup. |
| C16 | `no-such-task-at-mirrors`, and random faults now and then | Mirrors of a dead station answer 503 about a task that doesn't exist. |
| B5, B6, and refusals put off with 503 | `slow-disks` | Bug 225. |

## Not judged
B14; `scanned_too_long_ago`, `Skerry-Position` and the bound of 262,144 tombstones; a plan that shrinks a site to one station; the question that `retire --accept-loss` asks at a terminal; and anything about real vehicles.
