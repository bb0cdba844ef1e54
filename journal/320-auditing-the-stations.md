# 320. Auditing evacuations, followers, batches and zones

## The problem
The site audit knew no evacuation, batch, zone or mirror without a belt. Somebody who wrote none of the code listed the new promises
(T1 to T12, D5 and H1 to H9 in [the list](../audit/PROMISES.md)), and added nine stories. H1 to H9 are only listed, since these sites have no such hardware.

A batch could have had checks of its own. Instead each of its tasks is recorded as one request, and an evacuation's lists and the followers' outcomes count as sightings. So all the older checks judge them too.
Three of those had to learn of that: C9 takes an evacuation as a cancel, and B8 and C22 ask for no header on an answer inside a batch. On a record with neither, they are as before.

## The runs
All had their disks in memory, on a machine that was shared with other work, while the product was still changing. *Starved* counts the seconds of which some node of a site spent half in waiting for a processor.

| seed | stories | requests | starved | failed, beyond R3 and [the known failures](146-auditing-the-answers.md#the-known-failures) |
| --- | --- | --- | --- | --- |
| 1600 | the 144 old ones | 249,351 | 8,623 | B5 and B6 in 11 stories; B15; B1, B10, C16 and O5 in `accept-loss` |
| 1601 | the nine new ones | 41,280 | 1,362 | B5; T4 and T10 once each |
| 1602 | the nine new ones | 42,055 | 826 | B5; B9 six times; T4 once; T10 twice |
| 1600 | those 11, and `crawling-fleet`, on a quieter machine | 71,437 | 460 | B5 six times, in `kills-in-changes` |
| 1602 | all new ones but `mirrors-under-faults`, likewise | 39,343 | 192 | nothing |
| 1600 | `kills-in-changes` alone | 4,258 | 0 | nothing |
| 1603 | two old and two new ones, on later code | 16,012 | 16 | nothing |

Seeds were repeated to tell starvation from faults, which cancels no earlier run. Before 1602 was, the outages were lengthened by 16 s, so that on a quick machine too they include the moment at which T10 had failed.

## The traces
- **Starvation was partly the audit's own.** Nodes run with `-B`, so after a change of the source every start compiled it again. The audit now compiles it first.
- **B5, B6 and B9** each failed within 10 s of a starved second. In the two quieter runs, the longest of 3,593 disagreements that met no such second was 0.4 s.
- **T4** took 10.1 and 10.6 s, while a command needed up to 13 s. The follower's own restart counts, and is the likely cause, but those records didn't note it. With processors to spare the worst of four outages was 0.7 s.
- **T10** failed for three reads, 24 to 28 s after a zone was cut off, while its stations were being replaced as mirrors. Two were at a station that was still fetching that ledger. No submission failed.
- **B15.** An idle robot crawls a cell in 100 s. Starvation made the robots start so late that one did so during the standstill, and then bid 300 s against 400. All 24 views agreed within 11 ms.
- **`accept-loss`.** Four tasks were acknowledged 0.04 to 0.09 s before the cut, and four of six stations were then written off. The two survivors answered 410 `written_off` until the cut healed.
  That is [a known limit](../docs/known-issues.md#what-no-node-can-know): they can't know that such a task was committed. It did not come in two more runs of this code, nor in two of 9d1eaa76, which is too few to say whether it has become likelier.
- **R3** allows an induct station's disk 1.2 MB. The [longer log](311-costs-that-grew-with-rows.md) has raised the bound in bounds.md to 5.2 MB, and the largest seen was 4.6 MB. In these runs the check had the old limit, so it failed in every busy story. It now has the documented one.

## Not judged
Hardware; `skerry batch` and `find()`; sites of two zones; adding or removing a mirror; late copies of a batch or an evacuation; a plan for 340 stations; and a real loss of power.

## After the last fixes
All 153 stories ran at 4df928d1 with seed 1604, in 11 minutes: 352,181 requests, 1,122 kills and 130 starved seconds. Ten promises failed, and nine of them only in the ways that [the audit's page](../audit/README.md#what-a-whole-run-finds) lists.
The other is C32, once: in `slow-docks`, a request with a misspelt parameter got 503 in place of 422. That is not traced.
`accept-loss` again had four tasks that read 410, so it may have become likelier. The mirrors' later writing of `committed_upto` ([311](311-costs-that-grew-with-rows.md)) is the first suspect.
