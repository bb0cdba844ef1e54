# 2710. Auditing cutoffs, bystanders and the rewritten transfers

Transfers were rewritten, belts began to load by slack, the table of stamps became exact, and batches got a limit. An author who wrote none of that listed the new promises (N1 to N9 of [PROMISES.md](../audit/PROMISES.md)),
added eight stories, and recorded real sites under faults. The limits of the new checks were set before their first run.

It found two bugs, which are open: [2710](bugs/2710-a-belt-that-has-just-been-blocked-delays-the-others.md) and [2711](bugs/2711-picked-up-though-another-parcel-was-lifted.md).

## The runs

They ran on 2027-01-10, 5 to 13 sites at a time, on four cores of a machine whose load was between 65 and 390. Each was `python -m audit.site --seed N --story ...`.

| commit | seeds | sites | saved tasks | requests | kills | pauses | cuts | lost disks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f28d64d4 | 2711 to 2713 | 43 | 2,439 | 109,133 | 378 | 133 | 38 | 163 |
| 671c5f05, and 32c94b55 for nodes that started later | 2714, 2715 | 21 | 1,234 | 66,449 | 171 | 57 | 9 | 51 |
| 339082b1 | 2716 | 5 | 1,008 | 63,282 | 142 | 19 | 6 | 30 |
| a552c2ae, after the last fixes | 2716 to 2718 | 25 | 1,632 | 71,732 | 242 | 86 | 7 | 73 |
| all | | 94 | 6,313 | 310,596 | 933 | 295 | 60 | 317 |

**No task was lost, no parcel was picked up twice, and no parcel was called delivered falsely.** The table below has every answer that a check refused.

| new promise | cases | failed |
| --- | --- | --- |
| N1, no contact | not judged | |
| N2, urgent parcels go first, also after a restart or a lost disk | 340 | 0 |
| N3, a parcel is overtaken 64 times | 1 | 0 |
| N4 and N5, `expected_at`, `at_risk` and the alarm | 218,503 | 0 |
| N6, a silent chute delays no other parcel | 100 | 0 |
| N7, a blocked berth or a cut dock delays no other parcel | 85 | 6 |
| N8, a batch that gets no turn has done nothing | 223 | 0 |
| N9, a stamp outlasts 10,000 other barcodes | 2 | 0 |

## Every failure

| promises | cases | stories | cause |
| --- | --- | --- | --- |
| C12, C16 | 14 and 5 | `parcels-jump-the-line`, in both runs | Bug 2711, which is a wrong answer. The fix of bug 2470 held: each of those tasks ended `unconfirmed`. |
| C9, G3, G5 | 7 each | the same | A parcel that was lifted in another's place keeps its waiting task. That task's turn sends the next parcel to the reject lane, and its person then misses that one and cancels it. The checks excuse such a cancel only for parcels that staff moved, and were left so. |
| N7 | 6 | `blocked-berth`, seed 2713 | Bug 2710, which is slowness. Seed 2717 kept the limit, but its parcels too took up to 31 s against 9 s. With seed 2713, a cut dock raised 3 s to at most 10 s. |
| B5, B6 | 199 and 29 | nine stories | Each came within 10 s after a node had waited half a second for a processor. **That is no pass.** `busy-slow-disks` was played once more with the same seed and a higher priority, to tell the two apart. It had no such failure, against 22. One run proves little. |
| C25 | 9 | `flood-of-batches` | A batch that got no turn had 503 on a whole site, while nodes were starved. The manual allows that. |
| C18 | 26 | `evacuations-under-faults`, `mirrors-under-faults` | A bare submission gets 428 after an evacuation, which is a [known limit](../audit/README.md#what-a-whole-run-finds). So is the next row. |
| C8 | 1 | `lone-station-restored-to-a-hold` | A delivery that comes back from its receipt has lost its `picked_up_at`. |

B10 and B11 failed only where one of those did.

## What was not judged

Most of the 176 stories were not played, among them all about write-offs and growth, and most about restores. The fleet audit was not run, so the robots' bids were judged only in groups of up to 12.
The audit has no belt with a controller, so a parcel's way back and its numbered loadings were not reached. Promises 7 and 9 were not judged, since its vehicles have no bodies.
