# Checking the tests that 0.5.0 changed

## The problem
A test may be replaced only by one as strict. So somebody who had written none of 0.5.0's fixes read every change to a test, scenario, checker or fuzzer of 0.4.0.

## What had been eased, and is strict again

| where | what it let through | now |
| --- | --- | --- |
| `checker/promises/unseen.py` | At a stand, a carrier with no load sensor could be given up as `unconfirmed` with no fault at all. | A fault must have held it up, or its chutes must have stayed closed. The first cause alone wrongly failed 2 of 100 stand seeds. |
| `fuzz/backup_operator.py` | A third of its restores were noticed, which hid a planted bug. The test had switched that off for itself, and campaigns stayed weaker. | No plain seed's operator restores a disk that notices, and the test is that of 0.4.0. |
| `checker/evidence/keeper_waits.py` | A station could name any number of groups of keepers, and so excuse any wait. | It may name two. |
| `tests/ledger/test_rules.py` | The largest message had 6 disks in place of 12, because of a new filter that no test held. | A test fails without the filter. |
| `tests/vehicles/test_retried_picks.py` | It watched a stopped stand for 60 s, and the test of bug 1927 had watched for 330 s. | It waits 330 s more, and checks where the next parcel ends. |
| `audit/site/checks/tasks.py` | After an accepted loss, C8 let any task turn `unconfirmed`, even on emptied disks or if it was saved later. | It excuses only a task from before the acceptance, on a site whose disks were restored. |

## What held
- The marked tests of bugs 1123, 1125, 1920, 1926, 1927 and 1960 pass as 0.4.0 had them. That of 1127 does not, since it rolls every disk back unnoticed, which no node can know. Its replacement has the same assertion, with a disk or a stamp as the witness.
- The stories that gained a `confirm_plan` pass as 0.4.0 had them if only the wait for keepers is switched off. Seven in `test_written_off_return.py` don't, because their station now hears from its keepers, and says `lost`.
- With the fix of bug 2003 taken out, 10 of the 50 stand seeds of a default campaign show a pick of the wrong parcel.
- Seed 60000068 was the product's fault ([2350](bugs/2350-a-robot-with-no-position-adopts-no-plan.md)).
- A second reader checked the last changes to the checker, the fuzz tests and the audit. The checker's bisection gives the old results on 50,000 random inputs, and the searches for planted bugs changed only their first seeds.
- That reader found no fault in the fixes of bugs [2371](bugs/2371-a-late-stamp-proved-nothing.md) and 2411. The one suspect was a stamp with the number of a row that an evacuation has dropped, since `highest_synced` never falls. Six stories with slow disks gave no such stamp and no false `lost`.

## What is still loose
- Once any task of a stand has gone undelivered, the checker excuses every later stop there that the person has seen. A needless stop would cost only time.
- No fuzz seed draws the fault `blocked`.
- The audit's G7 excuses an `unconfirmed` after any mishap at that stand while the task was open. If the parcel was never picked, a fault of any robot does too.
- The checker takes a robot that has stopped in one berth of a chute to block them all, until it is pushed clear.
