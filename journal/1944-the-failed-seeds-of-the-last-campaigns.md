# 1944. The failed seeds of the last campaigns

Each seed was replayed with `skerry fuzz --seed`, and traced through its history and its nodes' state. A change of timing gives a seed another history, so each row holds for its commit.

| seed | failed at | what it showed | bug |
| --- | --- | --- | --- |
| 413008 | 163ac5b5 | A ledger regrows 30 s late. | [1843](bugs/1843-a-station-is-slow-to-save-again-after-a-write-off.md) |
| 32209047, 100412155 | 163ac5b5 | A new site says `lost` after a write-off. | [1780](bugs/1780-a-new-site-of-three-says-lost.md) |
| 100410105 | 163ac5b5 | A rejected parcel ends `unconfirmed`. | [1848](bugs/1848-a-low-battery-in-an-unloading-ends-unconfirmed.md) |
| 140413159 | 163ac5b5 | A pick beside a rival ends `unconfirmed`. | [1847](bugs/1847-a-pick-beside-a-crashed-robot-ends-unconfirmed.md) |
| 500918419 | 163ac5b5 | A parcel in line ends `no_robot`. | [1940](bugs/1940-a-parcel-is-late-before-its-task-is-saved.md) |
| 560419019 | 163ac5b5 | Two stations wait for their eject stations. | [1941](bugs/1941-a-crash-cuts-a-confirmation-short.md) |
| 560918009 | 163ac5b5 | The fuzzer redirects the task of its own check of recovery. | [1849](bugs/1849-the-check-of-recovery-fails-sound-sites.md) |
| 800411017, 800411093, 800415069, 800417149 | 163ac5b5 | A parcel that never came ends `unconfirmed`. | [1846](bugs/1846-a-parcel-that-never-came-ends-unconfirmed.md) |
| 800411037 | 163ac5b5 | The fuzzer leaves a closed eject station running. | [1844](bugs/1844-carriers-wait-at-a-sound-chute.md) |
| 800414021 | 163ac5b5 | A silent belt's parcel ends `no_robot`. | [1845](bugs/1845-a-silent-belts-parcel-is-given-up.md) |
| 800418133 | 163ac5b5 | A belt that crashes forgets a pick. | [1653](bugs/1653-a-belt-forgets-a-pick-that-it-has-seen.md) |
| 510067 | cd0dfce3 | Two of three robots run flat at the start. The third delivers steadily, but has five parcels left at 933 s. It passes when it is run on. | none, as in [1860](1860-four-seeds-with-open-tasks.md) |
| 32255111 | cd0dfce3 | Two robots stand for 62 and 63 s in a lane of one cell, in which carriers take turns in the berth of a dead chute. | [702](bugs/702-slow-vehicles-in-a-crowd.md) |
| 32255119 | cd0dfce3 | Spare robots never come back to their belts. | [1943](bugs/1943-spare-robots-rest-for-good.md) |
| 500510085 | cd0dfce3 | A carrier that waits behind a split is given up. | [1942](bugs/1942-a-carrier-waits-behind-a-split.md) |
| 560510255; 500511163 | cd0dfce3; cd11ed9c | The fuzzer's client stops asking for the end of a drain. | [1849](bugs/1849-the-check-of-recovery-fails-sound-sites.md) |
| 579200033 | cd11ed9c | A parcel is rightly given up as `chute_full` 2 s into a split of the wire. Its chute is emptied a second later, and the outcome is committed 25 s later. | [920](bugs/920-an-outcome-that-a-split-held-back.md) |
| 819200005 | cd11ed9c | Parcels come onto a belt whose controller is silent. It passes with the fix. | [1845](bugs/1845-a-silent-belts-parcel-is-given-up.md) |
| 30600013 | 0369a3db | A carrier in a crowded maze does not reach its chute in ten minutes. | [700](bugs/700-a-door-is-not-served-in-turn.md) |

## Totals
The aim was 10,000 fresh trials after the last fix, and we did not reach it.

| commit | trials | failed |
| --- | --- | --- |
| 163ac5b5 | 5,760 | 23 |
| cd0dfce3 | 1,198 | 5 |
| cd11ed9c | 800 | 1 |
| b4ae557e | 1,500 and a few more, stopped short of 1,600 | 4 |

The last four are 500520019 (bug 1961), 800520213 (1962), 600520137 (1963) and 500520333, which has the message of 1849. Seed 32260007 had a task open at its usual end, with `central` too, and ends it when it is run on.
