# 2410. A campaign after the fixes of wrong answers

## The problem
The fixes for stands, restored disks, keepers and transfers were made side by side, and no long campaign had run on all of them together.

## What was run
The commit was 0f8b7c09. A script gave seeds to `fuzz.campaign`'s worker, which is what `skerry fuzz` does, so `skerry fuzz --seed N` repeats any of them.
It took blocks of 48 plain seeds from 912,000 and from 932,016, each with the mix of `skerry fuzz --first FIRST --seeds 48`. To each block it added 24 seeds with stands, 16 with write-offs, 35 with faults in transfers, and 3 of the ranges that a campaign leaves out.
Each block was shuffled. On a busy machine, 945 seeds ended in 28 minutes, and took 105 minutes of processor time. In 293 of them a node adopted a new plan.

| seeds from, in millions | what they add | seeds | failed |
| --- | --- | --- | --- |
| 0 | nothing | 158 | 1 |
| 30 and 32 | solid robots | 101 | 0 |
| 35 | LIF layouts | 3 | 1 |
| 100 | faults in transfers | 120 | 0 |
| 140 | belts that track parcels | 78 | 1 |
| 200 and 300 | harsh clients and crowds | 47 | 0 |
| 400 and 650 | write-offs | 81 | 0 |
| 500 | chutes | 76 | 0 |
| 600 | zones | 27 | 0 |
| 700 | evacuations | 19 | 0 |
| 800 | controllers | 71 | 0 |
| 900 | distant chutes | 22 | 0 |
| 1,000 | stands | 122 | 1 |
| 1,100 | counting chutes | 20 | 0 |

No seed lost a task, gave a wrong answer, picked a parcel up twice or raised an exception. A campaign of this size can easily miss a bug that shows in one seed of a thousand.
It was not repeated after the two fixes below.

## The failures
The last three are from earlier campaigns.

| seed | what failed | cause | on 0.4.0 |
| --- | --- | --- | --- |
| 912004, 1000912080 | A ledger that had never had a task said `lost`. | [2411](bugs/2411-one-copy-made-a-new-ledger-say-lost.md), fixed | It has no check of restored disks. |
| 140912091 | A sound parcel was diverted after its robot had been removed. | [2410](bugs/2410-a-removed-robot-costs-its-parcel.md), fixed | the same |
| 35932016 | Solid robots on LIF tracks made 20 long stands, and a carrier was given up. | It has the symptoms of [940](bugs/940-jams-on-tracks.md), and was not traced further. | 15 long stands, with the same first one |
| 260000105 | A task read `unconfirmed`, and then `delivered`. | The checker was wrong. A paused robot blocked the berth for 10 s, and the carrier was then paused in its drop. Promise 1 allows for a vehicle that is gone or can't lift, so the checker now counts that blockage. | the same |
| 800000129, 860770145 | A parcel in its chute ended `unconfirmed`. | [1653](bugs/1653-a-belt-forgets-a-pick-that-it-has-seen.md), open | the same |
