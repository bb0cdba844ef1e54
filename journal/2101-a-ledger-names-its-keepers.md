# 2101. A ledger names its keepers, and its owner always waits for them

## The problem
A station on a restored disk does not know that its mirrors were written off. If it reaches them, they let it in, and it saves a repeat a second time ([bug 1125](bugs/1125-a-new-disk-goes-on-with-the-written-off.md)).
Only a node outside the ledger can know better, so the owner has to wait for its keepers at every start, and a write-off has to wait until most of them have stored it.

That makes the choice of keepers matter. They were the chute with the station's number and the next two, closed or not ([bug 2009](bugs/2009-closed-chutes-stay-keepers.md)). A better choice changes with the plan, and the two waits overlap only if both mean the same keepers.

## Options
| option | why not, or what it costs |
| --- | --- |
| Work the keepers out from the plan, as before. | It is unsafe. The operator closes three chutes, and their successors are behind the cut. They have never heard of the write-off, so they vouch for the written-off. `test_keepers_that_the_written_off_never_had_do_not_vouch_for_them` tells this story. |
| Wait for half of all eject stations. | Dropped on paper. A power cut at 40 stations and 500 chutes takes 20,000 exchanges in place of 120, and plans still change what half is. |
| Have the old keepers point to the new ones. | Dropped on paper. Most of the old ones would have to be running, and a chute is usually closed because it is not. |
| **The header names the keepers.** | Chosen. The written-off hold a header from before the cut, which names the very keepers that the write-off then has to reach. A change takes two commits, and up to 24 bytes in the header. |

Only an owner that has been vouched for changes the names. So the written-off can't give themselves other keepers.
A header of 0.4.0 names none, and stands for that release's choice. A migration step can't write the names, since it does not see the plan.

## What it costs
This is the time from a station's start until it is ready, on virtual time, with six stations, nine chutes and 1 ms on the wire. A dash means that it waits for a keeper or an operator.

| chutes that are off | its disk kept, before | after | its disk empty, before | after |
| --- | --- | --- | --- | --- |
| none, or 0 | 0.054 s | 0.054 s | 0.024 s | 0.024 s |
| 0 and 1, or 0 to 2 | 1.054 s | 0.054 s | - | 0.024 s |
| 0 and 3 | 0.054 s | - | 0.024 s | - |
| all | 1.054 s | - | - | - |

The keepers are asked while the ledger recovers, so a sound site pays nothing. If each chute is down by itself with a chance of 1%, one start in 3,400 has to wait.
A new site needs half of each ledger's keepers before its first task. A write-off needs most of them, which is both on a site with two chutes. An owner whose ledger is continued now begins as after a restart.
A waiting owner ends no task either. The fuzzer's operator confirms the plan after 80 s, but a scenario's operator does not. So a scenario that kills most keepers for good, and then restarts their station or writes off its mirrors, leaves tasks open.

## What failed, and wrong guesses
- The first plan was to hold back only new tasks after a write-off. But a continued ledger also loads and cancels its old tasks, and a restored owner could contradict that. So the owner takes no office at all until the write-off is stored.
- The checkpoint that told the keepers of the write-off of a ledger with no rows had epoch 0, and every ledger takes that for a loss which it has admitted. So those keepers vouched for the written-off. Three stories had relied on that to get a station behind the cut. A checkpoint of a later volume now has at least that volume's first epoch.
- The largest message had no byte to spare for the names. While a ledger moves, its announcements now pass on the disk versions of the new replicas only, which saves up to 108 bytes.

## What is left
An operator's confirmation stands in for the keepers, and is a risk if written-off stations still run. Keepers that lose their disks forget the write-off until they are told again, and replaced ones are not told again.
An owner that seals its ledger from an old or empty disk may not have the last names. It then waits for the keepers that it knows, and only tells the planned ones.
A keeper that is dead but open in the plan is not replaced. The same two commits could do that safely.
