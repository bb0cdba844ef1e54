# 420. Auditing operations, hardware and solid fleets

## The problem
Nothing checked the archive, labels, maintenance or upgrades from outside, and the promises about hardware were only listed.
The fleet audit knew only ghosts and one chute a parcel, so only the product's own checker judged promises 7 and 8. Somebody who wrote none of the product added these.

## Choices
- **Labels are put in as a request leaves,** and the record keeps the names. So every older check judges them, where a story with checks of its own would have seen a few routes.
- **An archive is held to its own word.** Its `read_to_ms` says how far it is complete, so each copy of it, every few seconds and amid faults, can be judged. A look at the end alone would miss a report that is called complete too early.
- **The Modbus controller is written from the documented registers,** on plain sockets. The tests' own controller shares a library and an author with the driver.
- **A stand is judged without routes,** which the history doesn't print. So it sees only carriers and claimants, and its excuses are wider than the checker's.
  On 330 simulated seconds of sort-peak (seed 1611) it found no stand of 60 or 30 s, 11 of 15 s and 572 of 8 s, so the excuses don't swallow everything. All the checks of that history took 11 processor seconds.

## Planted faults
`tests/audit` tells each check a lie. These faults were also put into a copy of the product, which then ran as real nodes (seeds 1616 to 1618).

| fault | found by |
| --- | --- |
| The archive skips a tenth of the outcomes; it records no gap | A1 and A4; A2 |
| A trace ignores the stations' answers | A3 |
| Former labels are forgotten | A6 |
| Drained robots all get one space | A7 |
| The role `redirect` may drain | A8 |
| `skerry upgrade` names every node at once | **nothing at first,** now A11 |
| Alarms are not put under their cause | **nothing at first,** now A13 |
| A belt never diverts | H3 |
| A chute ignores that it is full or drained | the two checks on unloading, 10 and 3 times |
| A drain is never pending | a drain is pending until stored, 5 times |
| Every robot meets all requirements | requirements are met, 3 times |

A10 excuses a station for its own restart, so restarting all of them at once was excused everywhere. A13 counted only the alarms that named the dead station, and the second one didn't.

## Trial runs
The machine was shared, and at times had 60 threads waiting for each core.

| seed | what | failed |
| --- | --- | --- |
| 1610 | small-sort, before these changes, with a drain of only 150 s | 32 tasks had not ended yet, and one ended after its station's list |
| 1612 | small-sort, 200 s of load | promise 3, for 17 tasks: a station took 2.6 s to start, while the audit's own timer was 0.8 s late |
| 1615 | small-sort, with nodes that never return | nothing |
| 1613, 1614 | the six new stories | B5 twice, while starved. The audit's own mistakes failed H9, A12, O8, O9 and B12: it expected another wording, compared public keys, and could not read a label in `skerry plan status` |
| 1619 | four of them, with 300 s of faults | B5 six times, while starved; C16 as always |
| 1620 | the 17 older stories about drains and status | [bug 1180](421-which-failures-are-wrong-answers.md). One story lost a paused robot to a SIGHUP, when the shell that had started the audit ended |
| 1620 | that story and three new ones, on later code | A3 twice, which was **bug 1181**: a trace left out three of a barcode's seven tasks, which lay in a gap of the archive, and gave no warning. It now always names the gaps, and A3 takes that as the excuse for a pruned task of such a station |
| 1621 | sort-peak on three cores, with no drain, only to see that it starts | deadlines by the hundred, and tasks had not ended |
| 1622 | six busy stories on three cores | B5 80 times, while starved |
