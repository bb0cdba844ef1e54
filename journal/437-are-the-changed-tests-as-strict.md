# 437. Are the changed tests as strict?

A reader who had written none of them read each line that was removed or changed since 77477faa in the tests, the audit, the checker, the fuzzer and the scenarios.
Some tests run the manual's examples, so those examples were compared too: cutting one would weaken a test without touching it. No scenario file changed.

| change | verdict |
| --- | --- |
| The checker's speed-ups in `chances.py` and `quorums.py` | Identical. `short` implies `lacks_replicas`, which depends only on the replicas, and more absent stations never make `short` false. So both early returns are exact. Old and new gave the same 326 spans for 35 ledgers in 10 fuzz histories. |
| `test_a_robot_that_no_call_reaches...` | Stricter. The deaf robot must dock, where coming near was enough. Both cases fail if the robot asks after 450 s in place of 300 s. |
| Two drain tests wait for the robot's next visit. | One had gained a second, from 33 to 34 s. **It is 33 s again.** |
| `test_a_crowd_at_a_full_chute_soon_hears...` moved to `test_crowds_at_chutes.py`. | Stricter. It has the same floor, load and 60 s, may no longer fail, and also bounds the crowd and each stay. |
| The seeds of bugs 970 and 980 | Stricter. Two of the three must now pass. |
| `test_day` | As strict. The runbook has the same commands and answers as at c797c33e for the upgrade, and as at 77477faa for the other six sections. |
| The examples of the integration and client guides, and the robot's memory bound | The same, in another order. The map that left the test bed's guide was never run by its test. |
| `test_documents`, `test_opening`, `test_inventory`, `test_finds`, `test_race`, `test_calls` | As strict or stricter. |
| The fleet audit accepts any chute of a task. | As strict for tasks with one chute. A parcel may be given up only if all its chutes are gone. |
| The audit's A3 lets a trace lack a task. | Narrowly wider, and rightly so. The task must be past its retention, and the trace must name a gap at its station. A2 checks that gaps are true. The trace of bug 1181 still fails it. |
| `test_only_in_a_rush...` became `test_only_a_node_of_a_large_site_asks_less_often`. | As strict, for a rule that was changed on purpose. It keeps the bound of a quarter, and adds that 80 stations ask as 40 do. |

The last commit that was read is b31ce9f4.
