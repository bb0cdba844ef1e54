# 450. The last fuzz campaign

It was meant to run 20,000 fresh seeds, with site changes and late copies, but the processor time ran out. These are the seeds that had ended when this was written.
Those from 500,810,000 on ran with the mend of bug 1140, and the others at e1277e85.

| family | seeds from | run | failed |
| --- | --- | --- | --- |
| plain | 800,000 | 1,023 | 1 |
| solid robots | 30,800,000 | 2,000 | 15 |
| LIF layouts | 35,800,000 | 57 | 4 |
| transfers | 100,800,000 | 989 | 0 |
| harsh | 200,800,000 | 281 | 0 |
| harsh auction | 300,800,000 | 75 | 1 |
| radio keys | 350,800,000 | 19 | 0 |
| write-offs | 400,800,000 | 56 | 0 |
| chutes | 500,800,000 | 3,863 | 14 |
| mirrors and zones | 600,800,000 | 56 | 0 |
| mirrors and zones | 650,800,000 | 19 | 0 |
| evacuations | 700,800,000 | 38 | 0 |
| **all** | | **8,476** | **35** |

The checker found no missing task, no second pickup and no exception. We traced 22 of the failures, and **the last 13 are not traced**.
Among the traced ones, seven tasks were given up needlessly or with a stale reason, and two read `unconfirmed` before `delivered`.
The fuzzer's patience is a tenth of the default: `give_up_s` is 28 s.

## Failures other than long stands
A history shows no splits of the wire. So we replayed the chute seeds with the splits and the sequencer's decisions printed.

| seed | clause | bug | what happened |
| --- | --- | --- | --- |
| 500800170 | fetchable | 920 | The wire split three against three at 54.4 s. The sequencer wrote `eject_down` at 55.7 s, when that was true. The chute woke at 59 s, and the write was committed at 166 s. |
| 500810295 | chute_full | 920 | The same with `chute_full`: a split at 41.2 s, the write at 42.3 s, the chute emptied at 49 s, and the commit at 129 s. |
| 500811342 | hasty | 980 | A split of 52 s cut off the old chute 10 ms after a redirect. The carrier waited there, and the new chute reported it absent. |
| 500800475 | hasty | 980 | The same, but the split, of 108 s, began before the redirect. So the bug needs no exact timing, as we had thought it did. |
| 500811141 | hasty | 980 | The same. The split healed just as the carrier left to ask an induct station. It had given notice of that trip only to the old chute. |
| 500811925, 500811951 | hasty | 980 | As 500800475, with splits of 99 and 106 s. |
| 500810845 | unconfirmed | **1222** | The robot was paused for 3.07 s just after it had agreed to a drop, and the chute was drained meanwhile. The unloading stayed in doubt for all of `chute_full_s`. The parcel was delivered 5 s later, when the drain ended. |
| 300800045 | unconfirmed | 664 | The robot crashed in a pick, and distrusted its deck's file afterwards. It drove to the chute without telling the station. The task read `delivered` 12 s later. |
| 500800070 | needless 503 | 664 | A site of two stations waited for witnesses of its plan, since every eject station had a new disk. |
| 800669 | steady | **1221** | A lone station's disk failed as a task came. It awarded the parcel to another docked robot every 0.25 s. Each award puts off the listing for 0.4 s, so the fleet heard nothing for 2.9 s. The task was not yet acknowledged. |
| 500810333 | no outcome | none | A robot died for good on the only charger, and the other three queued for it. `central` leaves tasks open too. |

## Long stands
A script printed the first stand's trail and goals, the robots within 5 m, their faults, and the floor there. Every task of these seeds was delivered or cancelled.

| seed | robots, m/s², s a turn | stands, longest | ended by itself | bug | where |
| --- | --- | --- | --- | --- | --- |
| 30800238 | 8, 0.5, 1 | 1, 72 s | yes | 702 | One-way aisles one cell wide, with a crashed robot in one exit. It counts from second 0, since the robot began there. |
| 30800250 | 16, 0.5, 1 | 4, 160 s | yes | 702 | The same kind of aisles, with two flat robots at a crossing. |
| 30800342 | 24, 0.5, 1 | 4, 93 s | yes | 702 | Eight robots in a room's corner, behind a belt. |
| 30800527 | 6, 0.5, 0.5 | 1, 61 s | yes | 702 | No crowd. It waited 20 s for its turn in a dead end, drove in, and was redirected, all within 3 m of one spot. |
| 30800741 | 24, 2, 1 | 5, 108 s | yes | 702 | Eleven robots in rubble, at three parking cells. |
| 500810814 | 24, 0.5, 0 | 9, 155 s | yes | 702 | A maze of two-way passages. |
| 35800000 | 24, no limit, 0 | 1, 169 s | **no** | **1220** | It drove into a mesh's corner by a one-way edge. An idle robot was parked on the only way out. |
| 35800015 | 12, 0.5, 0.5 | 2, 130 s | yes | 940 | It waited to leave a parking spur, whose mouth is at a busy junction. |
| 35800016 | 10, 2, 0 | 4, 79 s | yes | 940 | A queue on a one-way track, whose end touches several other tracks and a chute's line. |
| 35800021 | 24, 0.5, 0.5 | 1, 61 s | yes | 940 | Ten slow vehicles among four stations on a mesh. |

Bug 1220 has a plain mend: a cell that is another's only way out is no parking cell. It changes layouts, so it was not made after the final figures had been taken.

## Not traced
These came too late. The two `fetchable` seeds ended a task `no_robot`, which may be a wrong answer. Every seed with `no outcome` was run on, and none had a task that never ended.

| seed | clauses |
| --- | --- |
| 500812837 | passed over |
| 500812970 | fetchable |
| 500812997 | fetchable |
| 30800878 | no outcome; `central` leaves tasks open too |
| 30801162 | long stand |
| 30801138 | given up, no outcome |
| 30801374 | long stand |
| 30801664 | no outcome; `central` leaves tasks open too |
| 30801637 | given up, hasty, long stand, no outcome, stuck |
| 30801593 | long stand, no outcome |
| 30801916 | given up, hasty |
| 30801956 | unconfirmed |
| 30801962 | long stand |

## Older seeds
500045059 and 500044257 pass at e1277e85, which may only mean that their histories have shifted.
30003344 has twelve slow vehicles in a maze, and ten tasks open at its usual end, while it still delivers. When it is run on, every task ends and it passes.

## Are the changed tests as strict?
This adds to [437](437-are-the-changed-tests-as-strict.md). A reader who had written none of them read these changes since 77477faa.

| change | verdict |
| --- | --- |
| `tests/archive/test_reading.py`, `tests/console/test_jobs.py` | Stricter. They only add cases and assertions. The fixture's undrain comes after each test's verdict. |
| `tests/auction/test_gossip.py` | As strict. One assertion, that a large site asks as often outside a rush, was reversed on purpose. The bound of a quarter now holds in both cases, and 80 stations must ask as 40 do. |
| The crowd test that moved to `tests/sim/test_crowds_at_chutes.py` | Stricter. It has the same floor, load and 60 s, and may no longer fail. It no longer needs a crowd of ten, but forbids one. |
| `tests/fuzz/test_chute_cases.py` | Stricter. Two seeds that could fail must now pass. |
| `audit/answers.py` | The same for tasks with one chute. For the others, the allowed chutes are those that the client sent. One gap remains: "not given up while fetchable" takes the list from the answer, and nothing there compares it with what was sent. |
| `audit/site/checks/operations.py` | As strict. A line that it can't parse still counts as version 0, and fails. |
