# 93. Auditing late requests and changes of the site

An audit of commit 2820055, by somebody who wrote none of it and mended nothing. It covers the work of entries [19](19-quorums-do-not-shrink.md),
[49](49-one-check-for-every-change.md), [75](75-late-requests.md) and [76](76-a-split-costs-time.md). Every site was made by `skerry init` and ran as real processes in a network
namespace, where routing rules cut its cables. The verdicts use the clients' records and the nodes' logs, and not `skerry.judge`. The scripts are not in the repository.

## What is promised
To a client ([promises](../docs/promises.md), [the client](../docs/client.md), [tasks](../docs/integration.md#a-barcode-that-comes-again)):
- A saved task gets a true and final outcome, which can be read, also at a mirror. The stream of outcomes misses none, through restarts and removals.
- A parcel is picked up at most once. Each attempt at each station is a task of its own.
- Only a full station answers 429, with `Retry-After`, and that task is never picked up. `Refused` means that nothing changed.
- A late copy of a request contradicts no answer, and never acts at another station.
- A split of the wire costs time, and no parcel.

To an operator ([the plan](../docs/plan.md), [the runbook](../docs/runbook.md)):
- All that holds with old and empty disks, one at a time, and through any change of the site.
- A command that could lose a task or stop a working site is refused, unless a flag accepts that. One that reached nobody fails.
- An old folder undoes nothing, of two plans at once at most one takes effect, and a revocation is for good.
- A name means one node for ever, a change forgets nothing, and no node ends with a traceback.

## The earlier faults, tried again
None came back. Four scripts had to be given the new flags, or `plan pull`.

| story | what happens now |
| --- | --- |
| The client's link drops for 7 s, and its repeat gets 429. | The task reads 404 for the 160 s that were watched, and is not picked up. |
| The same, for a cancel and a redirect. | Attempt 2 stays, and the parcel goes down the later chute. |
| Old disks on sites of 2, 3 and 6 whose stations were replaced, and on one that grew. | 503 until the newer stations are up, and then true answers. One pickup. |
| `retire`, or `plan apply`, from the small side of a cut. | Exit status 1, and no task is lost. |
| `keys revoke` with two of six stations dead, or one of four. | It takes effect, and the others go on saving. |
| `keys revoke` that no station hears. | Exit status 1. |
| A station is removed while a robot has its parcel, and another gets its port. | The task is found and delivered. Requests for the old name raise `Unknown`. |
| `plan apply` from an old folder. | Exit status 1, and the revoked token still gets 401. |
| Two applies at once, 20 times. | One wins each time, and all stations have one plan. |
| Three stations are cut from three for eight minutes. | Nothing is rejected. All 12 tasks end within 37 s of the repair. |
| A chute is dead, and the keys are changed twice. | Its parcel stays on the belt, and ends `eject_down` after 279 s. |

## Under load
Four runs of 240 s had 7, 6, 8 and 6 induct stations, 4 chutes, 12 robots and belts of 4. The shipped client submitted about two parcels a second, with redirects,
cancels and 344 later attempts. One write in 12 was held back for up to 60 s, and the client's link dropped 51 times. Every few seconds nodes were killed, paused or cut off, up to all induct
stations at once. Those came back 28 times with an old disk and 35 times with an empty one, often with the site's first plan file. The operator applied plans, changed
and revoked keys, and retired and replaced 17 stations, sometimes cut off or from an old folder. Two earlier runs were abandoned unjudged, because the script started a station whose plan had been refused.

| check | judged | failed |
| --- | --- | --- |
| A saved task has an outcome that can be read. | 1,327 tasks | 0 |
| A saved task never reads 404. | 35,022 answers | 0 |
| An outcome is final. | 27,119 answers | 0 |
| `delivered`: one drop, at its chute. | 811 | 0 |
| `cancelled`: asked for this attempt, and never picked up. | 464 | 0 |
| `undeliverable`: not delivered, and its station was retired (49) or its robot revoked (3). | 52 | 0 |
| One pickup, of a submitted task, by the robot that is named. | 814 | 0 |
| A task that got 429 is never saved or picked up. | 868 | 0 |
| A 429 has `Retry-After`, and the belt can have been full. | 963 | 0 |
| The last redirect stands. | 788 tasks | 0 |
| A copy that came after the client's answers saves nothing. | 480 | 0 |
| The stream has every outcome. | 1,327 | **261**, all in one run: finding 3 |
| An unsafe, stale or unheard command fails. | 64 | 0 |
| A revoked token gets 401. | 5,777 answers | 0 |
| A revoked robot gets no parcel. | 4 robots | 0 |
| No traceback, rival plan or restart for a plan, in 1,441 adoptions. | 108 logs | 0 |

Each of the first eleven checks but that of `undeliverable` was seen to fail on a falsified record. The runs did not judge whether a 503 was needed, how long an outcome took, the pickup's token, or anything at full size.

**A crash while a plan is adopted.** Stations died 141 times, just before or just after writing one of 24 plans to their disks, and restarted with the first plan file. In most rounds one had an old or empty disk.
The plans changed keys and ports, and added stations. All stations served again within 7 s, and all 144 tasks were picked up once and delivered.
Once the only disk that had the plan was the one that was wiped. The command had exited with 3, and the next one spread that plan.

## Findings
None loses a task or causes a second pickup.

1. **A retirement that was reported as refused takes effect later.** The client's link to two stations drops. `Client.retire` times out at one, gets 409 from the next, and raises `Refused`.
   The link returns while the retiree is being restarted, TCP delivers the first copy, and the station is retired for good, with its parcels. Stamps belong to one station, and
   `insist_at_any` returns a 409 though another station's answer is unknown.
2. **A plan can take effect long after its check, and stop the site.** A plan that moves the API's ports is voted for, and its command loses its link. Two of six stations die later.
   The next `keys revoke` completes that plan unchecked, and the four others restart and answer 503. Applied at that moment, the same plan is refused.
   The same happens if the stations die while `plan apply` waits for its "y".
3. **The stream of outcomes can end with `BadInput` when a station is removed.** It lists the stations to try, waits at a slow one, and meanwhile reloads a list that lacks the next.
4. **Voters forget a chosen plan on a site of six too.** [plan.md](3104-the-plan-in-full.md#limits) admits this for an odd number. A station that catches up regains its ledgers but not its vote, so two disks that are lost
   one after the other are enough. A second operator's plan then takes the version, and the first one's revocation is not made. The first operator is told of the rival plans at the next apply, and `--accept rival-plans` mends it.
5. **A mirror's 404 can be contradicted** by the late copy of a submission that ended `Unknown`. [integration.md](../docs/integration.md#late-copies) says so, but the promise does not, and `Client.task` asks mirrors by itself.
6. **The README and plan.md still say that each plan restarts the stations.**

## A second check: the changed tests, and the last mends
Somebody who wrote none of it read the changes to the checker, the fuzzer and the fault tests from 13cb8e3 to a39430e, and the mends of [77](77-needless-refusals.md#four-more-of-those-seeds). Each mend below has a test that was seen to fail.

| what was checked | finding | what was done |
| --- | --- | --- |
| Catching up on votes | On four or five stations it bore only one lost disk. With two, and a third station silent, a second plan got the same version. | It bears two. So on fewer than six stations, a change may need `--accept off:NAME` for a dead one. |
| The same, with an old plan file | A station caught up among its old plan's voters, who may be itself alone, and its vote then counted on the grown site. | It catches up for each plan that it runs, and its vote names that plan. |
| The retry that does not wait | An answer counts for 0.25 s from its question, and a hold lasts 3 s, so a late `Held` is harmless. But a late `Ask` replaced the vehicle's hold, as it had before. The vehicle then ignored `Go`, and the parcel counted as moved. | A repeated try keeps its hold. |
| The report of the reject lane | It only ever turns `unconfirmed` into `carrier_lost`, and on the carrier's own word. | Nothing. |
| A late drain at another station | While the wire is split, it undoes an acknowledged later request. A mend needs an order of requests that all clients and stations share. | [The promises](../docs/promises.md) name it. |
| The interleaving test of votes | It restarted a station on only half its steps, though it passes with all. And catching up hid a planted bug: a station that never read its ballots from its disk. | Every step restarts one again, and a test of a power cut catches that bug. |
| The checker's allowance of 5 s on two hosts | It is what the product waits. But a planted wait of 15 s passed 46 nearby tests and 95 seeds, since a client asks for 30 s. | A test bounds the wait. |
| The test bed's operator | It accepted a loss after any 409, also "is alive". In runs of real processes it never saw a refusal's text, so it could not follow a 503's remedy. | It accepts a loss only if the refusal names that remedy, and it gets the text. |
| A split that holds up a carried parcel; the date of a retirement | Both follow the promises. The fuzzer still catches both bugs that are planted for splits. | Nothing. |

The checker does not judge whether a retirement had to be refused. A planted refusal of one that could be spared fails two of the ledger's own tests.
After these mends, `skerry fuzz --first 24000000 --seeds 400` had no failure.

## The repeat, after the mends and the renaming
Somebody who wrote none of the code repeated the audit on d5a82c3, which also has the new radio driver. **No wrong answer was found.** The scripts needed only two new module names.
Six loaded runs on new seeds had 6 to 8 induct stations. Those came back 51 times with an old disk and 49 times with an empty one, and 26 were retired and replaced. The client's link dropped 73 times, and 1,044 writes were held back.

| check (none failed) | judged |
| --- | --- |
| A saved task has an outcome that can be read, and the stream has it. | 2,049 tasks |
| A saved task never reads 404; an outcome is final. | 52,388; 39,844 answers |
| `delivered`, `cancelled` and `undeliverable` are true. | 1,241; 729; 79 |
| One pickup, of a submitted task, by the robot that is named. | 1,244 |
| A task that got 429 is never saved or picked up; a 429 has `Retry-After`, and the belt can have been full. | 1,274 tasks; 1,403 answers |
| The last redirect stands; a copy that came after the client's answers saves nothing. | 1,268 tasks; 683 copies |
| An unsafe, stale or unheard command fails. | 103 |
| A revoked token gets 401; a revoked robot gets no parcel. | 8,325 answers; 6 robots |
| No traceback, rival plan or restart for a plan, in 2,269 adoptions. | 162 logs |

Falsified, each run's record failed 11 to 13 checks. The earlier faults stayed mended, and 96 crashes during an adoption harmed none of 96 tasks. Of the findings above:

- The late retirement (1) still takes effect, but the client now raises `Unknown`. Its read at a mirror (5) does so too; a bare request still gets the 404.
- Both stale plans (2) are refused, and the site goes on saving. But the abandoned one blocks a revocation until the dead stations are back or the risk is accepted, as plan.md says.
- The stream (3) goes on, and the voters (4) remember, on sites of six and seven.

`python -m audit scenarios/small.toml --seed 205` had no finding in 13,724 answers about 216 saved tasks. It judged promise 3 on 102 occasions, promise 4 on 150 and promise 5 on 578.
One of its 39 checks, "overdue before given up", had nothing to judge. Nothing was run at full size.

**The changed tests.** Of 27 bugs that were planted in admission, naps, the codec, charging and votes, 20 were caught. The new charge thresholds are as tight as the old, and a test of two lost disks covers the sites of four and five that the test of a dead station dropped. These were missed:

| test | what it misses |
| --- | --- |
| The idle robot and the far dock | **It lost strictness.** It now lets a robot at 80% stay on its charger while a parcel waits, which [66](66-charging.md) calls the wrong trade, and it passes with the price that 66 took back. The old test's failures were real: the robot stays on 8 of 30 seeds, and on 7 before the new gossip. |
| A robot's second bid in a storm | **It passes with its rule deleted,** because it looks after 0.1 s. After 0.4 s there are 30 claims with the rule, and 36 to 38 without. |
| Naps | Nothing checks that a node tells `Naps` whether it is quiet or has a weak link, and a relay's nap can be doubled. |
| The codec | Its random messages missed a bug that drops the peer 0. Their peers are drawn as before. |

## The repeat at 222c66b
Three more runs on real sites recorded 26,252 answers about 996 tasks, with 618 pickups, 691 refusals and 335 late copies. None was wrong, and each record failed 11 or 12 checks when it was falsified.
Two runs of `python -m audit scenarios/small.toml` had no finding in 10,257 requests. No changed test had lost strictness.

An attack on founding reproduced the limit that the README names, and with only one lost disk. A site grows from one station to three while an eject station is off. The first station then restarts with an empty disk and the first plan, and only that eject station answers.
A cancelled task reads 404, and its repeat is delivered. The auditor also noted that a site on one host asks only its first 32 eject stations before it founds a ledger, and that the checker's excuse for a robot without its station has no bound in time. These three are left.

## The repeat at 9e351a4
Two runs on real sites recorded 649 tasks, 415 pickups, 427 refusals and 222 late copies, and one of `python -m audit` recorded 4,733 requests. No answer was wrong. Nothing ran at full size.
By reading, the auditor found that a robot with 3 to 10% of its charge neither made its trip with a report, nor charged, nor worked. That is mended (e50b00b), and so is a fuzz campaign that could pass with tasks open.
These are left: pacing lists 64 parcels at a lone station in 10 s instead of 2; a station's first question to an eject station can be 13 s late in a flood; and two of the checker's excuses are a little wider than they need be.

## The repeat at 0642587
After the last mends, two runs recorded 168 faults, 723 tasks, 421 pickups, 408 refusals and 275 late copies, and `python -m audit` recorded 5,083 requests. No answer was wrong. Nothing ran at full size.
Once, `skerry status` said "Nothing is wrong" while retired stations held four open tasks, one of them overdue for six minutes. That is left.
