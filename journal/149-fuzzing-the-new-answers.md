# 149: 4,150 fresh seeds against write-offs, pruning and the one transfer path

The aim was 3,000 fresh seeds with no lost task, wrong answer, contradiction or crash. **It was missed: three seeds gave a false or a second outcome.**
No seed lost a task or crashed a node. The three are mended, but only 100 more write-off seeds, from 421,301,000 at c1692117, have run since the last mend. They passed. Seeds from 21,000,000 had been used ([77](77-needless-refusals.md)), so these start higher.

| `--first` | trials | commit | failed | with a write-off | pruned | combined |
| --- | --- | --- | --- | --- | --- | --- |
| 21,100,000 | 750 | 4a8547ea | 0 | 50 | 216 | 117 |
| 21,200,000 | 750 | 2bbe912a | 4 | 49 | 209 | 123 |
| 21,100,400 | 750 | b9562ecb | 0 | 50 | 215 | 116 |
| 21,200,400 | 750 | 5114bdac | 2 | 49 | 233 | 111 |
| 21,100,800 | 750 | cc93af10 | 2 | 50 | 213 | 109 |
| 421,300,000, write-offs only | 400 | 100 each at c899c174, 61180560, e0ed600a and 954f4f32 | 2 | 388 | 263 | |

A write-off is of stations that still run behind a cut. *Combined* seeds loaded parcels on a one-way floor and took a new plan; 183 of those 576 also had faults within transfers.
36 seeds were open at their usual end, and all ended when run on. Two of them, 121100031 and 81101042, leave tasks open under `central` too, and are not among the failed.

## Faults of the product

| seed | what clients saw | cause | mend |
| --- | --- | --- | --- |
| 421200284 | `carrier_lost` for a delivered parcel | Written-off stations acknowledged a receipt for a task that they didn't know. The eject station pruned it, and the owner took the missing receipt for proof. | The eject station says how far it has pruned. The task now ends `unconfirmed` (bug 660). |
| 421100852, 481300274 | `eject_down` or `cancelled`, then `delivered` | A station with a replaced disk joined the written-off, adopted the new volume's parcels from its belt, and decided them. The outcomes were pruned before the cut healed, so nothing took them back. | Any ledger with mirrors diverts such a parcel as `unconfirmed`, as a sealed one did. |
| 221100930 | a needless `unconfirmed` | A paused robot heard that it had been pushed clear one report before it heard that its drop had ended, and never vouched for the drop. | It remembers where the lift began. |
| 481300316 | `cancelled`, then `unconfirmed` for good | Every station lost power 0.2 s after the written-off committed a cancel. Probably no disk knew it to be committed, but a short story of that passed. | None (bug 661). |

My first mend of the adopted parcel only turned the station's own outcomes into `unconfirmed`, and my second also refused a cancel. Seed 481300274 then had the old volume *deliver* it, and the new one say `no_robot`.
The one rule replaced both. Its cost is that, after more lost disks than the promises cover, a belt's parcels are diverted where they used to be carried.

## Faults of the checker

| seed | verdict | why it was wrong |
| --- | --- | --- |
| 220145156 (an earlier run) | `unconfirmed` | A retirement that was never granted made the ledger look unable for ever, so the robot's drain seemed not to matter. |
| 21200055 | needless 503 | An eject station on an old disk died again before it could say that the disk was new. |
| 121200355 | needless 503 | It counted 3.7 s in which two stations held different plans as a chance to vouch. In the 1.2 s left, the wire lost all four vouches. |
| 121200057 | `unconfirmed` | The vehicle lost its file 46 ms before its hold reached the station. |
| 21200548 | no token | A replaced machine ordered the lift, and the test bed records neither its token nor its view. |

## Only slow, and two older seeds

- 181200575 and 7300080 start with nearly empty batteries. One robot of 3, and one of 12, is left to do all the work, and does. `central` finishes both in time, with 2 and 9 robots flat.
  In 7300080 the last robot to run flat did so beside a charger that a flat one was plugged into.
- 5157 was the checker's too. It still fails at 4aad417c, and that same history is judged sound from a091e26f on, where the checker learned that a station waits for its plan's witnesses.

Write-off seeds found four of the five failures of the product, from 650 of the 4,150 trials. The next campaign should run mostly those.

## After the last mend

`skerry fuzz --first 22700000 --seeds 1600` ran at 6b8b940c, in two parts. Of its 3,000 trials, 196 wrote off running stations, 928 pruned, and 465 were combined.
None lost a task, gave two answers that contradict each other, or crashed a node. Seven failed, and none of those is traced (bug 664):

| seeds | verdict |
| --- | --- |
| 82700096, 82700537, 122701245, 182701253 | a wait of 13 to 15 s for a plan's witnesses, with no cause |
| 82700162 | a needless 503 for 10 s |
| 82700360 | a hasty `carrier_lost`, for a carrier that had been down for 21 s. It did use the reject lane. |
| 22700418 | `unconfirmed` for a loading, which a receipt corrected to `delivered` 8 s later |
