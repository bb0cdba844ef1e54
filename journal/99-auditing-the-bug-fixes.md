# 99. Auditing the bug fixes, and what they cost

`python -m audit.site` was run twelve times against [the list of promises](../audit/PROMISES.md), each time by somebody who had written none of the fixes.
Stories were added between the runs, so the counts are not of the same cases.

| | commit | sites | requests | promises broken, of 64 that it judges |
| --- | --- | --- | --- | --- |
| first | 17072dd | 40 | 61,882 | 27 |
| second | 82b5f1a and 2fab046 | 96 | 110,133 | 14 |
| third | efcca47 | 66 | 89,947 | 4 |

These are the failed cases of each promise that had one in the first three. The [fourth](#the-fourth-run), the [fifth](#the-fifth-run), the [sixth](#the-sixth-run), the [seventh](#the-seventh-run-2027-01-06), the [eighth](#the-eighth-run-2027-01-06), the [ninth](#the-ninth-run-2027-01-06), the [tenth](#the-tenth-run-2027-01-06), the [eleventh](#the-eleventh-run-2027-01-06) and the [twelfth](#the-twelfth-run-2027-01-06) are below. B14 is not judged on such a site, and B4, B15 and S5 only from the seventh on.

| promise | first | second | third | cases judged in the third |
| --- | --- | --- | --- | --- |
| B1 | 8 | 4 | 0 | 1,251 |
| B2 | 3 | 3 | 0 | 1,251 |
| B3 | 2 | 0 | 0 | 978 |
| B10 | 37 | 12 | **4** | 1,605 |
| B11 | 8 | 12 | **12** | 1,434 |
| B12 | 7 | 0 | 0 | 479 |
| C1 | 2 | 0 | 0 | 759 |
| C4 | 2 | 4 | **4** | 255 |
| C6 | 3 | 0 | 0 | 972 |
| C7 | 1 | 0 | 0 | 10 |
| C8 | 13 | 0 | 0 | 1,263 |
| C9 | 2 | 0 | 0 | 324 |
| C10 | 2 | 1 | 0 | 394 |
| C11 | 3 | 1 | 0 | 355 |
| C12 | 4 | 0 | 0 | 1,941 |
| C15 | 5 | 5 | 0 | 7 |
| C16 | 163 | 137 | 0 | 25,677 |
| C18 | 8 | 4 | **4** | 775 |
| C20 | 1 | 1 | 0 | 1,789 |
| C21 | 4 | 4 | 0 | 2,276 |
| C25 | 2 | 0 | 0 | 18,600 |
| O1 | 11 | 0 | 0 | 505 |
| O2 | 5 | 5 | 0 | 15 |
| O5 | 4 | 4 | 0 | 12 |
| O12 | 4 | 0 | 0 | 8 |
| O15 | 2 | 0 | 0 | 1,087 |
| S3 | 1 | 0 | 0 | 1,114 |

The second run found bugs [96](bugs/96-a-change-that-was-read-is-refused.md) and [97](bugs/97-a-drain-given-up-a-moment-ago.md). All failures of the third are four tasks that show bug 108, which is [open](../README.md#known-issues).

**A clean line is not a kept promise.** The README lists open bugs that no story shows, and some checks had few cases: O13 and R2 one each, C13 three and O3 four.
The promises of agreement were judged on small fleets only. One check was loosened: a bad request could get 503 in place of its 4xx from a station that waits for its plan to be confirmed.
Since the fourth run, such a request is repeated and must then get its 4xx.

## The fourth run
It judged commit 7669aca: 198 sites of 1, 2, 3, 6 and 10 induct stations, 303,672 requests and 4,103 saved tasks, on a machine that was busy with other work.
The 58 earlier stories broke only what bug 108 breaks. Then 16 were added, for the open bugs and for slow disks, lost descriptors and kills in a change of plan. With them, 20 of the 64 promises were broken.

| promise | judged | failed | bug, and its story |
| --- | --- | --- | --- |
| B2 | 4,080 | 2 | 54, `no-robot-comes` |
| B3, C12 | 3,194 and 6,256 | 2 and 2 | 79, `lone-station-restored` |
| B5, B6, B9 | 8,441, 6,046 and 259,109 | 106, 64 and 214 | 225, `slow-disks` |
| C4, C18 | 841 and 2,423 | 8 and 8 | 108, `late-bare-on-lost-disks` |
| C5 | 989 | 5 | 227, `belt-forgets-a-lift` and `random-records` |
| C6 | 3,144 | 6 | 179, `old-deck-after-reject` |
| C8, C16 | 7,208 and 71,821 | 9 and 294 | 115, `delivery-in-a-split` |
| C14 | 49 | 4 | 119, `belt-forgets` |
| C17 | 1,823 | 4 | 142, `late-after-a-mirrors-404` |
| O3 | 10 | 2 | 143, `retirement-refused-late` |
| O4 | 172 | 3 | 182, `retired-with-its-mirror` |
| O15 | 3,042 | 24 | 226, `no-descriptors` |
| S4 | 67 | 2 | 130, `flood-of-pieces` |
| B10, B11 | 5,203 and 19,737 | 34 and 42 | made up of those above |

The README listed all but four. These are the smallest stories that showed those.

- **182.** Of six stations, one saves a task. It and its first mirror die, and it is retired. The task still read `waiting` after 170 s, and ended 18 s after the mirror was retired too. With ten stations it ended in time.
- **225. A slow disk stops the whole node.** A lone station whose syncs take 1 s answers one submission after 3 s, and with 2 s not within 6 s. `answer_s` is 2. Under load, 0.4 s a sync was enough for that, and for views that differ. No answer was wrong.
- **226. A node that can open no file exits when a new plan reaches it,** with status 3, since it can't read its key. An eject station and one change of a setting show it. It lost nothing, and ran on while no plan came.
- **227. A station that gets back an old `.belt` file during a lift doesn't learn that the parcel has left,** until it is delivered. With `queue = 1` and the chute away, it read `waiting` and answered 429 for all of 15 s. With the file kept it did neither.

`no-robot-ever-comes` needs the setting `no_robot_s`, which that commit lacks, so it could not be set up. `deck-forgets` and `kills-in-changes` broke nothing. No story jams a lift, which the first of bug 179's three ways needs, or makes a wall clock jump.

## The fifth run
It judged commit 15cad5e: 119 sites of 1, 2, 3, 6 and 10 induct stations, 236,745 requests and 3,399 saved tasks, on a busy machine. The audit's own timer never stalled.
All 74 earlier stories ran with `--seed 501 --seconds 120 --size 6`. The other 45 sites had six new stories, or other sizes, with seeds 601, 602, 603, 606, 607 and 610. Of the 64 promises, 15 had a failed case.

| promise | judged | failed | bug, and its story |
| --- | --- | --- | --- |
| B3, B11, C12 | 2,302, 17,706 and 4,507 | 1, 4 and 1 | 79, `lone-station-restored`, whose carrier is paused |
| B5, B6, B9 | 6,633, 5,006 and 209,838 | 58, 39 and 54 | 225, `slow-disks`, from 0.4 s a sync |
| C5 | 752 | 1 | none: see below |
| C8 | 6,798 | 10 | 273 (9), `carrier-reports-first`, `random-faults`, `bad-disks` and `no-descriptors`; 276 (1), `rival-clients` |
| C16 | 53,875 | 115 | 273 (59); 276 (51); 275 (5), `no-such-task-at-mirrors` |
| C26, C28 | 30 and 52 | 1 and 1 | 274, `carrier-restarts-in-a-split` and `carrier-restarts-late` |
| O7, O11, O14 | 915, 1,043 and 1,343 | 6, 1 and 28 | 273 |
| B10 | 4,273 | 12 | made up of those above |

Four bugs are new: [273](bugs/273-a-delivery-gets-its-time-later.md), [274](bugs/274-a-bench-robot-rejects-a-good-parcel.md), [275](bugs/275-a-mirror-does-not-repeat-a-404.md) and [276](bugs/276-a-cancelled-task-gets-another-priority.md).
The smallest stories of the first two break nothing at 7669aca, so fixes brought them. None loses a task or gives a false state.

- **The failure of C5 is the check's.** A robot was killed 0.86 s into a lift of 1 s, and its station learnt of the pickup 1.08 s after the restart, so the lift had begun anew. The check adds the two parts up, and took the parcel for gone 0.2 s too soon. It has not been changed.
- **One story was wrong at first.** `carrier-restarts-late` kept its robot off for longer than `grace_s`, and so lost the parcel at 7669aca too. That site is not counted.
- **Three checks are stricter.** B9 excuses a node with no descriptors only on new connections, and `no-descriptors` now keeps some open (run on 1 and 3 stations). C16 asks about tasks that don't exist.
  C25 asks for a 404 or 429 wherever a change of priority can be saved (`refusals-in-outages`, on 1, 2, 3 and 6 stations). Only C16 failed for it.
- **Wall clocks that jump** by up to 400 days (`clocks-jump`) gave no wrong answer. No story jams a lift.

## The sixth run
It judged commit 36611e2: 84 sites, 148,865 requests and 2,170 saved tasks, on a busy machine. The audit's own timer never stalled.
All 80 stories ran once with `--seed 701 --seconds 120 --size 6`, and `random-faults` also at sizes 1, 2, 3 and 10. Of the 64 promises, 14 had a failed case. It found no new bug in Skerry.

| promise | judged | failed | bug, and its story |
| --- | --- | --- | --- |
| B3, B11, C12 | 1,468, 3,543 and 2,899 | 1, 4 and 1 | 79, `lone-station-restored` |
| B5, B6, B9 | 3,502, 2,718 and 138,960 | 65, 43 and 67 | 225, `slow-disks` |
| C8, O7, O11 | 4,340, 601 and 640 | 7, 2 and 1 | 273, `carrier-reports-first`, `no-descriptors` and `random-faults` at every size but 3 |
| C16 | 37,438 | 36 | 273 (31); 275 (5), `no-such-task-at-mirrors` |
| C26, C28 | 19 and 47 | 1 and 1 | 274, `carrier-restarts-in-a-split` and `carrier-restarts-late` |
| O15 | 1,272 | 2 | none: see below |
| B10 | 2,738 | 8 | 273 (7); 79 (1) |

**The failures of O15 are the story's,** `random-faults` at sizes 2 and 3. It gave induct-0 a new key, which `skerry plan apply` refuses on so small a site without `--accept stop:induct-0`. The key stayed in the draft, so every later `apply` was refused too.
In the end the story started a node that it had added only to the draft, and that node exited with status 2 and said why. The story has not been changed. At sizes 1, 2 and 3 this run therefore judged no `apply` that took effect under faults.

## The seventh run, 2027-01-06
It judged commit 4d8cc85: 156 sites of 1, 2, 3, 5, 6 and 10 induct stations, 543,578 requests and 9,869 saved tasks. The machine was overloaded, with up to six threads a core, though the audit's own timer never stalled.
All 80 earlier stories ran with `--seed 801 --seconds 180 --size 6`, and `random-faults` three times for 400 s at each of the sizes 1, 2, 3 and 10. The other 64 sites had 11 new stories, or other sizes. Seeds were 3, and from 811 up.
Of the 67 promises that it now judges, 17 had a failed case.

| promise | failed | of | cause, and its story |
| --- | --- | --- | --- |
| S5, C7 | 5 and 5 | 916 and 48 | **new:** a false rejection, `false-rejection` (3) and `false-rejection-after-a-crash` (2) |
| C26 | 4 | 45 | the same, `false-rejection` (3); 274, `carrier-restarts-in-a-split` (1) |
| C28 | 1 | 89 | 274, `carrier-restarts-late` |
| B3, C12 | 1 and 1 | 7,439 and 14,560 | 79, `lone-station-restored` |
| B5, B6 | 69 and 48 | 22,966 and 17,510 | 225, `slow-disks`; 3 of B5 at a starved station |
| B9 | 100 | 482,858 | 225, `slow-disks` (73); **new:** a new frame size, `settings-that-restart` (26); a starved station (1) |
| C5 | 8 | 4,177 | the check's, `settings-that-restart` (7); a starved station (1) |
| C8, O7, O11 | 39, 12 and 1 | 19,738, 2,130 and 465 | 273, in many stories |
| C16 | 58 | 114,990 | 273 (38); 275 (20) |
| B11 | 89 | 18,581 | 273 (86); 79 (3) |
| O14 | 7 | 3,726 | 273 (3); those of C5 (4) |
| B10 | 53 | 15,340 | 273 (39); those of C5 (8); a false rejection (5); 79 (1) |
| B4, B15 | 0 and 0 | 538 and 2 | judged for the first time |

- **A captured robot can have a parcel that the eject station has receipted end `carrier_lost`.** It says `Rejected` during the drop, while the parcel's induct station is down. The mirrors answer with a `ReceiptAck`,
  which doesn't say what it acknowledges, so the eject station takes its own receipt for committed. Some 4,100 false visits then push that receipt out. It showed with the real timers too. Without the `Rejected` (`false-visits`) the task ends `delivered`.
- **It gets the same outcome if the eject station crashes in the drop.** The [threat model](../docs/threat-model.md#a-captured-robot) admits that, but S5 has no such exception.
- **A plan that changes the frame size closes requests in progress with no answer,** as the stations restart within their processes. No answer was wrong.
- **The check of C5 doesn't see such a restart of a robot,** which begins its lift anew. That gave its 7 failures, and has not been changed.
- **A starved station** means one whose other answers then took from a third of a second to several. That is the likely cause of those 5 failures, which were not repeated.

Two faults of the audit were mended. `random-faults` now accepts `stop:NAME` for a new key on a small site, so plans took effect at every size, and O15 had no failure in 3,408 cases.
C5 counts a lift from the robot's last kill, if the deck's file then showed it as under way. C14 counts as before.
B15 was judged with 18 robots, and not whether the best bid won. B14 needs a quiet machine and a full fleet. No story delays or duplicates datagrams, since the kernel had no `netem`.

## The eighth run, 2027-01-06
It judged commit 7d541f47: 132 sites of 1, 2, 3, 6 and 10 induct stations, 505,263 requests and 6,458 saved tasks. The machine was overloaded, with up to ten threads a core, though the audit's own timer never stalled.
All 91 earlier stories ran with `--seed 901 --seconds 150 --size 6`, and `random-faults` twice, for 240 to 400 s, at each of the sizes 1, 2, 3 and 10. The other 33 sites had new or mended stories, or other seeds and sizes. Their seeds were up to 951.
Of the 67 promises that it judges, 14 had a failed case. No task was lost, and nothing of bugs 273, 274 and 340 showed.

| promise | failed | of | cause, and its story |
| --- | --- | --- | --- |
| B3, B11, C12 | 1, 4 and 1 | 4,898, 25,461 and 9,674 | 79, `lone-station-restored` |
| B5, B6 | 53 and 33 | 14,462 and 10,791 | 225, `slow-disks` |
| B9 | 66 | 455,189 | 225, `slow-disks` (65); what is left of 367, `settings-that-restart` (1) |
| S5, C7 | 1 and 1 | 663 and 24 | 341, `false-rejection-after-a-crash` |
| C14 | 7 | 40 | 382, `killed-while-loading` (1), `kills-in-loading` (2), `belt-forgets` (3) and a power cut of `random-faults` (1) |
| C16 | 24 | 151,585 | 275, `no-such-task-at-mirrors` and random faults |
| C21, C25 | 11 and 3 | 13,225 and 118,038 | the story's, `shared-hosts` |
| C5 | 1 | 2,994 | the check's, `lossy-docks` |
| B10 | 14 | 10,060 | those of C21 (11) and C5 (1); 79 (1); 341 (1) |

- **A restart for a plan still drops a request that comes in that moment,** as [367](bugs/367-a-restart-for-a-plan-drops-requests.md) admits. Ten changes of `mtu` left 15, and then 20, of about 5,400 reads unanswered. Ten of `kbit_s` left none of 6,321.
- **`shared-hosts` lost two of a ledger's three disks,** since it took its bound from the stations and not the hosts. The station rightly said `lost`. The bound now goes by the hosts, and the same seed then broke nothing.
- **C5 allows a station 0.5 s to learn of a lift's end.** With 40% of the docks' datagrams lost it took 0.7 s, and answered 429 meanwhile. The check has not been changed.
- **`belt-forgets` once could not be set up.** The audit took a hold whose last byte was 0xC0 for a refusal. It now decodes the signal.

The captured robot still reaches its cases. Its stories now fail to set up unless its lies are answered and its flood fills the store, and it also sets the new fields of `Arrived` and `AskOutcome`.
Two stories are new, and broke nothing: `loadings-called-off` (3 sites) and `times-in-doubt` (4). With `--falsify`, each of the 67 checks found a lie. B14 was not judged, and B15, O13 and R2 had one or two cases.

## The ninth run, 2027-01-06
It judged commit f6a3745: 169 sites that began with 1, 2, 3, 5, 6 or 10 induct stations, 607,426 requests and 10,584 saved tasks. The machine was overloaded, though the audit's own timer never stalled.
All 93 earlier stories ran with `--seed 7001 --seconds 120 --size 6`, and eight of them for 180 s at each of the sizes 1, 2, 3 and 10 (seeds 7011 to 7020). The other 44 sites had seeds 7101 to 7108, and all but one had one of 19 new stories.
Of the 67 promises that it judges, 28 had a failed case. The earlier stories showed no new bug.

| promise | failed | of | cause, and its story |
| --- | --- | --- | --- |
| B2 | 9 | 10,563 | **new:** a fork, `fork-with-a-parcel-on-its-way` (1); 373 (8) |
| O5, C20 | 1 and 1 | 60 and 15,250 | **new:** a fork, that story and `fork-heals-on-a-lossy-wire` |
| C21, C25 | 92 and 11 | 16,393 and 140,265 | **new:** a fork, those two and `fork-under-a-later-plan` (7 and 6); 373 (85 and 5) |
| C8, B12 | 3 and 3 | 21,142 and 4,615 | **not listed:** `lone-station-restored-to-a-hold` |
| B11, C12 | 6 and 4 | 26,719 and 13,083 | the same (3 and 3); 79, `lone-station-restored` (3 and 1) |
| B3 | 1 | 6,659 | 79 |
| C19, C22, C23, O7 | 29, 29, 1 and 2 | 6,140, 230,697, 1,936 and 1,791 | 373: a power cut emptied two of three eject stations, in `late-datagrams` on two stations and `pruning-under-faults` on one |
| S1, S2, R1 | 10, 38 and 14 | 2,580, 7,191 and 4,317 | 373 too: a bad request got 503 to the end |
| B5, B6, B9 | 55, 35 and 71 | 21,443, 16,161 and 544,586 | 225, `slow-disks` (43, 35 and 70); a starved machine (12 of B5 and 1 of B9) |
| S5, C7 | 1 and 1 | 241 and 36 | 341, `false-rejection-after-a-crash` |
| C14 | 5 | 42 | 382, `killed-while-loading`, `kills-in-loading` and `belt-forgets` |
| C16 | 14 | 139,949 | 275 |
| C18 | 23 | 4,892 | the check's, `two-disks-of-three` |
| R2 | 30 | 894 | the check's, `pruning-under-faults` |
| O1 | 1 | 1,884 | the story's, `restored-to-a-held-loading` |
| B10 | 123 | 15,182 | made up of those above |

- **A task that was saved in a fork can be lost for good.** In the story of [263](bugs/263-a-new-disk-works-with-the-written-off.md), the station with the new disk restarts as the cut heals. If a parcel is on its way then, or a cancel has just been answered,
  the written-off offer an open row, which is not taken. The station says `lost`, the task reads 404 once that is accepted, and the parcel goes to the reject lane. With 8 s between cancel and restart (`fork-at-rest`), nothing is lost.
- **A restored lone station shows a delivered task as `waiting`,** though its roll call has shown that its files are old. It orders no second pickup, which is all that bug 79 lists.
- **The starved cases** are in four sites, at two moments at which other sites' answers took seconds too. They were not repeated.
- **Two checks are too strict, and have not been changed.** C18 doesn't know that every bare write gets 428 for ten minutes after a ledger has said `lost`. R2 counts the 404 of a station that holds no replica and was asked with no `induct=`, which B1 doesn't.
- **Two new stories were wrong at first.** One let a robot dock 0.1 s after its drain, before the news had reached its station. The forks let news cross as the cut was moved, so three sites could not be set up. Those sites are counted.

Nine of the new stories also ran on commit 7d541f47, which lacks the fixes of 373 to 376, 419 and 425 to 427, and eight failed there. The ninth, `power-cut-with-no-permit`, aims at 363 and does not show 430.
No story aims at 411, 428, 436 or 437. `late-datagrams` is the first to deliver datagrams late and twice, some 74,000 in six sites, and gave no wrong answer.

### A second reading of two earlier changes
- **C5, which counts a lift from its robot's last kill, is a little less strict than it was.** A bench does begin an interrupted lift anew, so the change is right for that. But it also forgets a lift that had long had the time to end before the kill, if the deck's file still showed it.
  To be as strict, `_known_to_have_left` should ask `could_tell` of each stretch between the pick, the kills and the 429, and take any. All three forms pass the 4,369 cases of this run's finished sites.
- **`shared-hosts` became less strict when its bound went by hosts.** It no longer lost two disks at once: neither those of one computer, which is within the bound, nor two of a ledger's three, after which no answer may be wrong.
  `computer-loses-its-disks` and `two-disks-of-three` now do that, and neither lost a task.

## The tenth run, 2027-01-06
It judged commit f6e5e723: 94 sites that began with 1 to 10 induct stations, 178,015 requests and 3,092 saved tasks. The machine was busy, though the audit's own timer never stalled.
Each site had its own seed, from 8001 to 8095, and `--seconds 120 --size 6`. `random-faults` also ran at the sizes 1, 2, 3 and 10, and `settings-that-restart` at 3. Every site could be set up.
There was time for 86 of the 113 stories. Those left out are mostly about outages, strangers and unloadings, so B15 and C28 were not judged, nor B14. Of the other 65 promises, 17 had a failed case. No task was lost for good.

| promise | failed | of | cause, and its story |
| --- | --- | --- | --- |
| B1, O5 | 1 and 1 | 3,080 and 44 | 6, `fork-with-a-parcel-on-its-way`: a 404 in the half second before the row was taken back |
| C14 | 13 | 19 | **not listed:** that story (2), and `full-disks-in-transfers` (1); 382, `kills-in-confirming` (7), `belt-forgets` (2) and `kills-in-loading` (1) |
| B3, C12, B11 | 1, 1 and 4 | 2,134, 4,236 and 8,384 | 79, `lone-station-restored`; one of B11 is that of C8 |
| C8 | 1 | 6,184 | 79, `lone-station-restored-to-a-hold`: the time of the pickup is lost |
| S5, C7 | 1 and 1 | 130 and 22 | 341, `false-rejection-after-a-crash` |
| B5, B6 | 58 and 35 | 6,000 and 4,732 | 225, `slow-disks` |
| S2, C22, C19 | 16, 2 and 1 | 824, 43,707 and 783 | 225 too: a bad request got the 503 of a stalled station, and not its 4xx |
| C16 | 8 | 58,763 | 275 (7); the 404 of B1 (1) |
| C18 | 15 | 1,511 | the check's, in a record of `two-disks-of-three` from before its mend |
| B10 | 19 | 4,045 | made up of those above |

- **The heal of a fork ends a parcel that is on its way `unconfirmed`,** though carrier and chute are sound. It was corrected to `delivered` 3 s later, in both runs. [ledger.md](3101-the-ledger-in-full.md#stations-that-were-written-off-and-return) says so, but bug 6 lists it only where a plan adds stations.
- **A `bench` robot whose disk fills up after `Held`, and which is restarted 5 s later, leaves the task `unconfirmed`.** It repeated with the same seed. Bug 382 lists only a round trip, but this lasts for as long as the disk is full.
- **B9 had no failure in 158,572 cases,** not even in `slow-disks`.
- **`kills-in-confirming` is new.** The round trip takes under a millisecond, so the robot has usually answered before it is stopped. In a run with a second tap, each of the three `unconfirmed` had had its `Confirmed`, and the one loading that had none was called off, so that its task could be cancelled.

### Changes to the audit
- **C5** now takes any stretch between the pick, the kills and the 429, as the second reading above asks.
- **C18 was too strict, and is mended.** It excuses the 428 of a first, bare submission only at a station that has said `lost` in the last ten minutes. The stories now record that.
  A second site then passed, and fails 3 times without those lines. The first passes if they are added where its operator accepted a loss.
- **R2 was too strict, and is mended.** `judge.holds` alone would have excused every mirror of a site that has grown, so it now also counts a station that listed the ledger before and after the read. That makes B1 stricter too. Only unit tests show the excuse, since `pruning-under-faults` passed without it this time.
- **`shrink`** waits for a `waiting` of 0, and no longer takes null for that.
- **The mend of `restored-to-a-held-loading` is sound.** Its pause only gives the drain the time to spread that O1 allows, and the robot is barred from the drain on. The story still fails O1 on commit 7d541f47, which lacks the fix of 427. That site is not counted.

## The eleventh run, 2027-01-06
It judged commit 760722e9: 220 sites that began with 1 to 10 induct stations, 578,118 requests and 12,873 saved tasks. The machine was busy, and the audit's own timer stalled once.
All 117 stories ran, with seeds from 9000 up. Four were new: `disks-report-errors`, `slow-docks`, `stations-replaced-in-turn` and `fork-with-repeats-at-the-heal`. Of the 67 promises that it judges, 23 had a failed case. No failure was traced to a new bug.

| promise | failed | of | cause, and its story |
| --- | --- | --- | --- |
| B3, C12, B11, C8 | 1, 1, 3 and 1 | 8,765, 16,971, 14,617 and 25,611 | 79, `lone-station-restored` and `lone-station-restored-to-a-hold` |
| S5, C7 | 1 and 1 | 205 and 89 | 341, `false-rejection-after-a-crash` |
| C14 | 10 | 51 | 382 (8); 6, `fork-with-a-parcel-on-its-way` (2) |
| C16 | 21 | 107,214 | 275 |
| B2, C23 | 8 and 2 | 12,392 and 3,034 | 373: two of three eject stations lost their disks in a power cut, in `random-faults` on one station and `late-datagrams` on two |
| C21, C25 | 134 and 7 | 19,573 and 116,546 | 373 (111 and 4); the story's, `two-disks-of-three` (23 and 3) |
| C19, C22, S1, S2, R1 | 58, 50, 20, 71 and 33 | 9,976, 228,646, 3,827, 11,732 and 6,578 | a bad request got 503: 225, `slow-disks` (7); 373 (all the others) |
| B5, B6 | 122 and 16 | 28,179 and 21,389 | 225, `slow-disks` (23 and 16); a starved machine (99 of B5) |
| C5, O14 | 14 and 3 | 7,148 and 23,857 | the check's, `late-datagrams`, `disks-report-errors` and `slow-docks` |
| B15 | 1 | 3 | the story's, `crawling-fleet` |
| B10 | 151 | 19,837 | made up of those above |

Four faults of the audit showed, and none has been mended.

- **B5 counts a station from its `started`,** which it logs before it builds its API. On a starved machine that takes 2 to 4 s. Not every laggard had just started, and for those starvation is only the likely cause.
- **C5 takes a parcel for gone too soon.** It adds the time before a kill to the time after `started`, counts time in which the disks fail, and allows only 0.5 s for news.
- **`two-disks-of-three` accepts a loss only within 15 s of the start.** A slower start leaves `lost` standing.
- **In `crawling-fleet`, robots end their first cell and bid again** 2 s before the standstill begins. That is inferred from the times.

Three sites of `stations-replaced-in-turn` could not be set up, since a plan was refused as unsafe while the story was being written. They are counted.

## The twelfth run, 2027-01-06
It judged commit e7a05640: 117 sites that began with 1 to 10 induct stations, 181,791 requests and 3,576 saved tasks. Each story ran once, with its own seed from 9602 to 9718 and `--seconds 120`. No check or story was changed, and every site could be set up.
The machine was overloaded at first, with over five threads a core, though the audit's own timer never stalled. Of the 67 promises that it judges, 19 had a failed case: 17 through open bugs, and 2 only through the audit. No task was lost.
The last column of [the list](../audit/PROMISES.md) has every count.

| promise | failed | of | cause, and its story |
| --- | --- | --- | --- |
| B3, C12, B11 | 1, 1 and 5 | 2,449, 4,780 and 5,104 | 79, `lone-station-restored`; one of B11 is that of C8 |
| C8, O5 | 2 and 1 | 7,152 and 74 | 6, `accept-loss` (1 and 1); 79, `lone-station-restored-to-a-hold` (1) |
| S5, C7 | 1 and 1 | 241 and 34 | 341, `false-rejection-after-a-crash` |
| C14 | 8 | 25 | 382, `kills-in-confirming` (3), `belt-forgets` (2), `kills-in-loading` (1) and `full-disks-in-transfers` (1); 6, `fork-with-a-parcel-on-its-way` (1) |
| C16 | 13 | 44,383 | 275 (12); 6, `accept-loss` (1) |
| B5, B6 | 68 and 29 | 6,748 and 5,159 | 225, `slow-disks` (60 and 29); the check's, `kills-in-changes` (8 of B5) |
| C19, C22, S1, S2, R1 | 4, 3, 3, 8 and 4 | 661, 36,793, 291, 670 and 551 | 225 too: a bad request got the 503 of a stalled station, and not its 4xx |
| C5 | 1 | 1,056 | the check's, `several-berths` |
| C25 | 1 | 47,676 | the story's, `two-disks-of-three` |
| B10 | 5 | 4,695 | 79 (2); 6 (1); 341 (1); that of C5 (1) |

- **A task that was cancelled behind the cut read `waiting` after the heal,** as the rows of the written-off were taken back. The stream said `cancelled` 0.6 s later. That is bug 6, though the README doesn't name this form.
  The likely cause is in `induct/salvage.py`: a written-off mirror that has not seen the cancel committed offers the open row, and that is taken and served before the owner's.
  Eight further sites of that story did not show it. With four cancels and a faster reader it showed in 1 site of 6, and in none of 4 that waited 5 s before the heal. None of those sites is counted.
- **The three faults of the audit are those of the eleventh run, and the records show them.** In B5, the one station that lagged logged nothing for 3.6 s after `started`. In C5, the station noted a pickup 0.9 s after the lift's end, just as it answered 429.
  In C25, the station took 15.6 s to start, so its loss was accepted only in the next round. That starvation made all three so slow is inferred from the machine's load.
- **The cases of 382 are known by the moment of the kill,** since the records don't hold the dock's messages.
- **No site met bug 373 this time.** That is the seeds' doing: it is still open.

## Fresh fuzz seeds at f6a3745
`skerry fuzz --first 7100000 --seeds 1200` ran 2,100 cases, and 2,099 passed. Seed 7100992 had tasks open at its deadline, and they all end if it is run on.
Its four robots start with 2 to 30 s of charge and share one charger. Three are flat within half a minute, and the last can't clear the belts in time. Under `central` two run flat, and it just passes.

## What the fixes cost at full size
real-burst.toml with seed 101 and `--drain 15`, as real processes on a quiet machine of 32 cores. The two commits took turns, three times each.

| | 17072dd | 9535934 |
| --- | --- | --- |
| allocation p99, s | 0.75, 0.79, 0.87 | 0.84, 0.78, 1.07 |
| cores in use | 10.5, 10.8, 11.0 | 11.1, 11.2, 11.2 |
| of those, the induct stations' | 1.42, 1.44, 1.46 | 1.53, 1.57, 1.57 |
| promises broken | none | none |

One of the later runs missed the target of 1 s, and three runs can't tell whether that is the fixes' doing. The drain was too short for a belt wait p99 in half of the runs. real-peak.toml has not been measured again.
Emulated runs have no stand-in drivers, and leave out the count file's sync, so see [bug 12](bugs/12-delivered-but-still-on-the-robot.md) for what a transfer costs. [The changelog](../CHANGELOG.md) has each cost in availability.

## The fleet audit and whole machines, 2027-01-06
These ran at 7281e598 on a busy machine, once each.

- **`python -m audit scenarios/real-peak.toml --seed 41`** exited with 3. Two of 284 cases of promise 3 were late while the machine was starved, and no other check failed.
- **`python -m audit scenarios/chaos.toml`** exited with 1. One task of 1,255 was still overdue when the audit's 420 s were over. Its carrier had died and its station had restarted, and the wait that docs/ledger.md gives for that would have ended about 80 s later.
  That is computed, and was not seen. No other check failed.
- **Six machines in network namespaces,** with 150 robots, had two power losses, a pause and a split. `skerry gather` of all their folders found every promise kept. The run's own verdict was wrong, which is bugs 614 and 615.
- **On two cores,** a fresh clone passed `make demo` and `make test`, the latter in 26 minutes. The README's examples worked as written.

Before that, at 760722e9, a tester upgraded 36 sites from 17072dd. All 2,929 tasks were kept.
