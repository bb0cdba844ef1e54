# 90. An audit from outside

By somebody who wrote none of the system. [audit/README.md](../audit/README.md) lists the promises and the checks.

## The full-size run: no promise was broken
`python -m audit scenarios/peak.toml --out runs/audit`, at c93db7a, seed 1, once. 600 robots, 240 s of load, 526 s in all.

| | |
| --- | --- |
| parcels; answers | 1,565; 38,831 |
| saved | 1,087: 978 delivered, 78 cancelled, 15 `induct_retired`, 10 `unconfirmed`, 6 `carrier_lost` |
| 429s; conflicting repeats refused; cancels too late | 523; 691; 36 |
| reads at a mirror while the station was away | 1,270 |
| robots crashed (a third each kept, old, empty); paused | 159; 83 |
| induct stations crashed (3 old, 3 empty); paused; cut off; retired | 13; 3; 2; 1 |
| eject stations crashed (12 old, 12 empty); paused | 37; 23 |
| splits | 200 robots for 90 s, 300 for 36 s |
| tasks on which views differed, judged for agreement; for merge | 170; 801 |
| claims left by a crashed robot; frozen (task, group) pairs | 82; 154 |
| the machine (32 cores, shared) | load average 82, at most 157; the audit's timer at most 0.07 s late; emulator lag p99 1.4 ms |

The checks can fail. `tests/audit` has a lie for each of the 36. And three bugs planted in a copy of the system
(429 one place early, no gossip repair, leases 5 s too long) made a run of small.toml fail "429 only when full" 141
times, agreement 85, merge 85, frozen views 65 and lease 5.

My wrong guess: that the load average tells a starved machine. At 9.5 a core the audit's timer was 0.01 s late, and
every deadline was kept. So it goes by that timer and by runnable threads, and "starved" is an exit status of its own,
not a pass: on a busy machine most of the planted bugs' missed deadlines were put down to it.

## Findings, worst first
Those from `skerry sim` use small.map, 30 robots, 3,000 parcels an hour for 60 s (`induct_zipf = 0.6`) and the fault named.

1. **The project's checker excused false outcomes.** Each of these stories passed `judge()`:
   - An eject station pauses for 20 s. 870 s after it is back, a parcel on the belt is `eject_down`, or a carried one `unconfirmed`.
   - The same, with an outage that began 0.1 s before the outcome was read.
   - `unconfirmed`, because a disk was lost before the parcel was even picked up.
   - `carrier_lost` 1 s after the pickup, with a healthy carrier.
   - A healthy station answers 503 for 30 s (docs/checker.md admits this one).

   The stations wait 270 s, and the run above kept the stricter reading in `audit/answers.py`. But the fuzzer could not have seen such a bug.
2. **An emergency stop of five minutes loses every parcel in transit.** `freeze` at 40 s for 330 s, no node down: 19 of
   47 parcels end `carrier_lost` (18 of 52 with seed 2). Their carriers were running and on the air. The outcomes are
   true, since the tokens are voided, but promise 1 speaks of a *silent* carrier.
3. **Two induct stations of one ledger that never return break promise 1 as the checker reads it.** `crash`, `target = "induct"`,
   `count = 2`, no `for_s`: a parcel that never left the belt ends `unconfirmed` with a healthy eject station, and the run exits 1.
   With `count = 3`, seed 2, 11 saved tasks get no outcome. That is beyond the bound only if a retired station counts as a lost disk, which promises.md didn't say.
4. **One dead station can stop two healthy ones for five minutes.** One never returns; its neighbours restart for 2 s with
   their disks kept. The two that it mirrors then take no task until it is retired, 290 s later. The runbook admits it. ([15](15-furlough.md) shows why it stays.)
5. **"Its mirrors answer reads" needs both mirrors.** With a station and one mirror down, the other answered 503 to 20 reads in
   the run above. That is a refusal to guess, but the promise is made for any number of failures.
6. **Figures that flatter.**
   - `robot_tx_bytes_s` leaves out the 60 bytes a frame that the air is charged. The auction's frames averaged 96 bytes at full size and 42 on small.toml, so the air carries 1.6 and 2.4 times the figure. (Mended: `robot_air_bytes_s`.)
   - 245 of the 994 pickups were awarded at the dock before any robot had heard of the parcel. They count as allocated in
     about no time, and for them "the robot that the station names" is true by construction.
   - `cbba` jammed itself: 35% of its frames were lost to the airtime cap on peak.toml, at a rate that we chose. (Mended: it backs off.)
   - On a small floor the gain over `cbba` is slight, and is staging's, not the auction's. Belt wait p50 and p99, by
     `benchmarks/trials.py scenarios/small.toml --seeds 1-12 --drain 240`: auction 0.6 and 34.4 s, `calls=False` 9.8 and 93.2, `cbba` 0.0 and 42.2, `central` 0.0 and 14.6.
   - A robot's PSS is that of a fork that shares its interpreter with 600 others, not what one on its own vehicle needs.
7. Interrupting `skerry up` left a "the keeper has gone" traceback in the logs of 278 nodes.

## The change to `_unloading` (71a474c): needed, but looser than need be
Taking a parcel and writing that down can't be one step, and a chute can't be scanned. So if the carrier dies too, no
evidence exists, and promise 1 as worded can't be kept. But a carrier that lives *is* evidence: it vouches for the drop, or
still has the parcel. The check didn't ask about that. It passed a drop 1.9 s before the crash, and a carrier that reached
the cell 1.9 s *after* it, both with the carrier alive. And promises.md went on promising the strict form.

The other readings in docs/checker.md: "gone after 20 s, at any time" is finding 1. Counting a cancel or a drain as news in a
freeze is fair, and my check passed without it. Thirty minutes' retention is half of what integration.md promises. The rest are as strict as the promises.

## Tests that were changed (to a190fed)
No fault test had its limits, timing, workload or seed changed to make it pass. Three changes come near:
- 85e85b8 raised the limit of `test_a_quiet_fleet_says_little` from 200 to 250 bytes a second, along with the gossip that it measures. No fault is in it.
- 77718ac lowered the model's default from two visits to an eject station to one. Two visits are now tried only with no crash (`CRASHES=0 VISITS=2`).
- 13f0df7 has the fuzzer give up after 28 s, not 270. More stories reach that code, but the shipped timeouts are not fuzzed, and the checker's 20 s fits the fuzzer rather than the product.

## Looked for, and not found
- **A node that reads what it couldn't hear.** A dock note holds only the sender's own entries, notice and beat. The beat moves only by
  what is heard. The caches that nodes share in `sim` are functions of a frame's bytes. The ledger's rows name a carrier, never a claimant.
- **A kinder radio.** Range, shelving, loss, fades, jitter, MTU and airtime are as in FORMAT.md. The scenarios and maps are unchanged.
  In real runs the dock link and the wire lose nothing; only the fuzzer makes them.
- **A wait left out.** Belt wait starts at the first attempt, and a refusal counts as infinite.
- **A handicapped `central`.** It is spared radio faults, by design, which can only favour it.
- Nine more stories in `sim`, with two seeds each, kept every promise: all induct stations cut off, paused or down for 290 s, every
  node crashed at once, every eject station crashing every 3 s, and the like.

## After the first mends (to cb57e19)
- **1 is mended.** All eight false stories, `_unloading`'s two among them, now fail the checker. I have read `judge/excuses.py`: its exception
  asks that the carrier stopped too, and promises.md states it. *Gone* is still 20 s, where the stations wait 270.
- **2 is mended.** The same stop now delivers 47 of 47, and 52 of 52.
- **3 is mended in the promise, not in the system:** a retired station now counts as a lost disk. With all three keepers gone, tasks still get no outcome.
- **4, 5 and 7** were not checked again.
- `python -m audit scenarios/small.toml --out runs/audit --load 120 --seed 2` at a190fed, before those mends: 392 parcels, no finding, at a load average of 400.
  The full-size audit was repeated in the second round, below.

## Second round
By a second auditor, who wrote none of the system or of the first round. `audit/`'s code is unchanged since b535786.

`python -m audit scenarios/peak.toml --out runs/audit`, at 2ad665b, seed 1, once: **no finding in any of the 36 checks**, exit status 0.
600 robots, 560 s, on a quiet machine (at most 0.22 of load a core; the audit's timer at most 0.09 s late).

| | |
| --- | --- |
| parcels; answers; 429s | 1,511; 36,693; 535 |
| saved | 1,020: 934 delivered, 57 cancelled, 14 `induct_retired`, 8 `unconfirmed`, 6 `carrier_lost`, 1 `eject_down` |
| pickups; reads at a mirror | 946; 1,265 |
| robots crashed; paused | 158; 83 |
| induct stations crashed; paused; cut off; retired | 13; 3; 2; 1 |
| eject stations crashed; paused | 37; 23 |
| judged for agreement; frozen views; merge; lease | 168; 229; 691; 75 |

### Tests and checks that were changed (c93db7a to 2ad665b)
| change | verdict |
| --- | --- |
| **storm.toml** (8fbb441) | **A failing workload was replaced by another.** The first version (2,200 tasks at one instant, *before* the split) broke promise 3, as I was told. The second spreads 2,400 over 30 s *during* the split. That is the better merge storm, but not as strict a test of a burst. The first was not kept, neither the commit's message nor the journal mentions it, and I know of no run that shows it mended: `git show 5387912:scenarios/other/storm.toml`. The second fails too ([05](05-gossip.md)). |
| **The two-fault test of a refusal** (e6af11c) | **Deleted, with nothing in its place.** It can be run by hand, but [13](13-exploration.md) records three other stories. I stopped my run of it unfinished after about 100 s, with no failure by then. |
| **The partition excuse** (11ffb13, 383cb83) | Needed, and fair for a 503 and for a gone eject station. **Too loose for a carried parcel:** see below. It goes by the harness's loss of contact, so a machine that stalls earns it too. |
| The fuzzer's "stuck", only if the run never drained (1c7e607) | As strict. Drained means that no running robot has a parcel, now for 5 s more, so a stuck robot prevents it. Only a pickup during the last reads is spared. |
| A wait of 40 s, not 30, in `test_pursuit.py` (4895c39) | **A limit was raised,** because the same commit has a station watch a long-silent eject station for 24 s before it ends a new task. The outcomes asked for are the same, and no promise sets that time. Accepted. |
| Two expectations in `test_api.py` | Changed before the file's only commit, so I have only [41](41-the-api.md)'s account. Both now agree with integration.md and promises.md. Accepted. |
| The planted bugs' first seeds (0906235) | The same demand, within 300 seeds. Accepted. |
| 12 deaf neighbours, not 30, and 1 s, not 2 (21ce29e); 45% loss, not 30% (22987ae) | Stricter: by [14](14-last-failures.md), the first passed on the old code before. |
| A power cut that waits for the delivery (146112c); two auction stories (82e0b10, 88ca6c7) | They follow changes of design, and weaken no promise's check. |

The rest adds tests, tightens the checker, or goes with a feature that was removed.

### Findings, worst first
1. **Promises 3 and 4 are not always kept.** On storm.toml, seed 101, promise 3 broke 495 times, and with bundles of four promise 4 broke too
   ([05](05-gossip.md)). Fuzz seed 17294 broke promise 3 and is not mended ([14](14-last-failures.md)). Those are the authors' runs. The audit makes no such storm.
   They also report one broken run each of merge.toml (promise 3) and of peak.toml on 8 cores (promise 4).
2. **storm.toml's first version** was replaced without a record, as above.
3. **The checker still excuses a false `carrier_lost`** (`Excuses.held_up`). Two stories pass that fail without the fault: a carrier and its
   eject station apart for 1.3 s (one partition is counted four times towards the 5 s), and a 20 s pause of an induct station that keeps no copy of that
   ledger. That is a blind spot of `judge` and the fuzzer. I saw no such outcome from the system.
4. **The auction changed after this audit** ("Ask again soon when a question goes unanswered on a bad link", in `repair.py`). The run above does not cover that.
   And the 10,000 fuzz seeds in [14](14-last-failures.md) are from before both it and 2ad665b.
5. Stopping `skerry up` left one traceback, a robot's `ConnectionResetError` in `harness/drivers.py`. The first round had 278.

## Third run
After the last change to the code (535f0a2), the same command was run once more, unchanged, by the code's author: no finding, exit 0.
The test suite ran beside it for most of the time. Of the second round's findings, the first storm is back as scenarios/other/flood.toml, the two-fault
test is back and passes (9,522 runs), and fuzz seeds 0 to 9,999 pass at that commit. The checker's two lenient excuses are still open.

## Fourth round
By another auditor, who wrote none of the system. `python -m audit scenarios/peak.toml --out runs/audit --seed 7411`, at 6f6c950 (`src/` as of 5c73293), once:
**no finding, exit 0, but the frozen form of promise 3 was not judged.** 600 robots, 561 s; at most 1.43 of load a core, and the audit's timer at most 0.14 s late.

| | |
| --- | --- |
| parcels; answers; 429s | 1,473; 37,041; 438 |
| saved | 1,069: 973 delivered, 64 cancelled, 15 `induct_retired`, 10 `unconfirmed`, 6 `carrier_lost`, 1 `eject_down` |
| pickups; reads at a mirror | 989; 1,183 |
| robots crashed (51 old, 52 empty); paused | 158; 83 |
| induct stations crashed (3 old, 2 empty); paused; cut off; retired | 12; 2; 2; 1 |
| eject stations crashed (12 old, 12 empty); paused | 37; 23 |
| judged for agreement; frozen views; merge; lease | 174; **0**; 684; 79 |

One check is new, "a restart renews no forgotten claim". It was written during the run and then applied to its record: 21 judged, none broken.

### Findings, worst first
1. **The roll lets a crashed robot's claim outlive its lease, against promise 5.** A bit names a robot, not a life. A robot that is back within the lease, is heard, can't hear its
   old claim and makes a new one, renews both. In `tests/auction/rig.py`: robot 0 claims a parcel from 90 m, crashes 1 to 6 s later, is back after 1 s, hears only the other station, and drives there for a parcel.

   | the old claim is gone after, by the time of the crash | robot drives | robot is halted |
   | --- | --- | --- |
   | 3dd4bc8 | 6.5 to 9.5 s | 3 to 6 s |
   | 5c73293 | **97.5 to 99.5 s** in five of six | **not within 120 s** in one of six |

   It takes a lasting one-way link, and was not seen in the full run. It delays a parcel and can't lose one. Neither the checker nor the audit followed a robot that was back within 12 s.
2. **The frozen check judged nothing, and the table did not say so.** Robots at the docks went on loading until 8 s before the thaw, so the 30 s freeze had no 12 s of calm. The table now shows
   the 0. The freeze is still too short to be sure of one, so for the roll that clause rests on the fuzzer and the tests.
3. **Two of 10,000 fuzz seeds failed at this code:** 7816 (promise 6) and 9939 (promise 1). I replayed both. Their mends (24c62b6, [14](14-last-failures.md)) came after this run, which doesn't cover them.
4. **The soak holds tables to less than [bounds.md](../docs/bounds.md) states.** Outside the auction and the radio it has one limit: 1,452 entries at Hallbrook, and two for each row. So a robot's 16 peers and 4 unfiled drops,
   or a belt's `queue`, are not held to those numbers, and a channel's tables are spared the test for growth as well. Growth is a mean over all nodes of a kind, which hides one node's leak below that limit.
5. **"To the best" in a merge means within the margin,** by the robots' own word. `judge/contests.py` also has an excuse that checker.md doesn't list: a winner that has recorded no bid. The report counts it apart.
6. **The revert c9d0662 also took the ledger's random ordeals,** which had found a bug older than the furlough. That bug's own test stays. No test is weaker than at 3dd4bc8: the model, the explorer and the wire's tests are the same, byte for byte.

### Looked for, and not found
A node that reads what it couldn't hear: `Setting.memo` caches pure functions of a frame's bytes, and only in `sim`; the bid diary and stocktaking only write. A dock note now carries whole pages of the roll,
so other robots' bits too, but only those that its writer has heard. No wait has been left out of belt wait, allocation time or merge time.

### Tests and checks that were changed (from 3dd4bc8)
By a further reviewer, who wrote none of the changes. That reviewer also found the roll's bug with a small MTU (mended, 2c8bc9c) and the furlough's wrong answer (removed, c9d0662).

| change | verdict |
| --- | --- |
| The checker's excuse for a mirror on furlough (2e14a2b) | **Too loose.** Gone with the furlough. |
| A failing disk excuses a 503, but not silence (c05cf4c) | Looser; justified by promise 6. |
| Five old stories of the checker (cb647e0) | Stricter. |
| soak.toml's `retention_s = 900`, and the checker's lesser of that and 1,800 s | Looser, for the soak only; justified, since an hour would otherwise prune nothing. |
| `tables()` removed from the robot and the eject station | As strict. |
| `test_book.py` and `test_contests.py` follow the new `worth_of` | As strict. |
| `test_intruder.py` lingers until its last mutant | As strict. |
| "In a hall in pieces a parcel is listed with no bid", removed | It pinned a heuristic that went; justified. |

## Fifth run
By another auditor, who wrote none of the system. `python -m audit scenarios/peak.toml --out runs/audit --seed 6173`, at 59a6c52, once, with no check changed:
**no finding in 36 checks, exit 0, but the 37th, the frozen form of promise 3, again judged nothing.** 600 robots, 571 s; at most 3.14 of load a core, and the audit's timer at most 0.15 s late.

| | |
| --- | --- |
| parcels; answers; 429s | 1,540; 38,200; 507 |
| saved | 1,079: 973 delivered, 76 cancelled, 16 `induct_retired`, 8 `unconfirmed`, 5 `carrier_lost`, 1 `eject_down` |
| pickups; reads at a mirror | 986; 1,627 |
| robots crashed (51 old, 51 empty); paused | 157; 83 |
| induct stations crashed (3 old, 3 empty); paused; cut off; retired | 13; 3; 2; 1 |
| eject stations crashed (12 old, 12 empty); paused | 37; 23 |
| judged for agreement; frozen views; merge; lease; forgotten claims | 139; **0**; 709; 76; 30 |

### Findings from reading the last mends, worst first
The times are from `tests/induct/hall.py`, with the shipped rules, and with the new constant as it is and undone.

1. **Since 59a6c52, an eject station that keeps restarting puts off a lost parcel's outcome for as long as it does so.** Each new life starts the 15 s again, and it answers, so it is never gone.
   With `trip_m=60`, the carrier crashes for good 5 s after the submission, and the eject station crashes for 1 s at a fixed interval:

   | it crashes every | 10 s | 14 s | 20 s | 30 s |
   | --- | --- | --- | --- | --- |
   | `carrier_lost` after, without `_NEW_LIFE_S` | 266 s | 272 s | 267 s | 268 s |
   | with it | **not in 900 s** | **not in 900 s** | **899 s** | 268 s |

   The parcel is shown as overdue meanwhile, and no outcome is false. When the 10 s restarts stopped, it ended 20 s later. So promise 1's "ends" now needs a life of 15 to 20 s of the eject station. Not mended.
2. **A dead eject station's parcels are decided after 281 to 291 s** (273 to 283 before 24c62b6). That is within 5 minutes, but runbook.md, ledger.md and `rules.py` still say 270 s.
3. **The 5 minutes run from the last silence.** A carrier dies, and its eject station 250 s later: `unconfirmed` came 535 s after the first. That is older than these mends.

24c62b6 keeps promise 6: only settled, open parcels on the belt count towards a 429, and a task that has a row is never refused. A belt that is full of an abandoned task answers 429 after 5 s, not 35,
and a client that comes back then still gets its 201. I only read 1d03b8f, and saw no fault in it. `test_a_driving_robot_bids_once` now leaves out a robot's first 15 s, as that mend requires, and asks the same for as long.

The docs now give the new times, and the README's limits have findings 1 and 3.
