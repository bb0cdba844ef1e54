# 2600. Ordering parcels by slack, and warning of those at risk

## The problem
In cutoffs.toml the belts stay deep, and one parcel in ten has 150 to 180 s until its cutoff. On seeds 1 and 2, 21 of those 126 were late, by up to 215 s, while every other parcel had over 20 minutes to spare. A cutoff counted as a minute of waiting at most ([bug 2051](bugs/2051-an-urgent-parcel-waits-behind-idle-ones.md)).

## The design
**The order is worked out when a robot is about to be loaded**, with that robot's speed. While any parcel is urgent, the station proposes only the first parcel to its strategy, and ranks it first. So the auction, `cbba` and `central` share one rule, in `induct/loading/ranking.py`. No timer changes a rank, since a new rank voids bids, and the views of a frozen fleet must not follow the clock.

**The worth of a robot needed no new field.** A station advertises its longest wait, which is the time since its lowest rank. If a parcel's rank is its arrival or its last moment to be loaded less `urgent_s`, whichever is sooner, then that wait is always at least `urgent_s` less its slack. The rank is fixed when the parcel is offered, and the worth still grows as the cutoff nears.

**Too late takes proof:** a drive with no turns and no traffic must end after the cutoff. Such a parcel keeps its place by arrival. It is not sent to the back, since a truck may wait, and since a clock that is a day ahead then gives plain first-in, first-out.

## What each part gains
Seed 1 of cutoffs.toml, in `sim`:

| | tight parcels late | their four least slacks at delivery | deliveries an hour | claims kept |
| --- | --- | --- | --- | --- |
| before | 11 of 61 | -133, -98, -95, -74 s | 3,960 | 96% |
| the order on the belt alone (`urgency_max_s` = 0) | 0 of 61 | 32, 34, 42, 43 s | 4,008 | 89% |
| that, and the worth between belts (240, chosen) | 0 of 61 | 17, 37, 52, 56 s | 3,984 | 94% |

The order on the belt is the whole gain here, since a robot comes to each belt every 10 to 20 s anyway. I had expected the worth to matter, and to cost deliveries by drawing robots for a whole belt. One seed shows neither. It is kept because it lists an urgent parcel first from the start, so fewer claims change, and because a quiet belt has no other way to draw a robot sooner.
The scenario has one chute for each parcel, so the choice of chute is tested and not measured.

## Fresh seeds
Seeds 101 to 105 in `sim`, at 18401a9d, which also has the round's other changes up to then:

| | tight parcels late | others late | deliveries an hour | longest belt wait of a saved parcel | promise 10 broken |
| --- | --- | --- | --- | --- | --- |
| before | 38 of 343 | 0 | 4,080, 4,050, 3,888, 4,110, 4,032 | 291, 333, 279, 381, 342 s | 502 times |
| after | 0 of 349 | 0 | 4,068, 4,038, 3,948, 4,128, 4,092 | 324, 332, 341, 496, 294 s | never |

The least slack at delivery was 25 s. Claims kept fell from 96% to 94%. `central` had none of 91 late on seed 101.

With all of the fuzzer's cutoffs between 0 and 600 s, one seed of 84 seemed to break promise 10. A priority that had never been acknowledged had taken effect, and the history had only those that were granted. It now has each request too.

## Options that were not built
- **A larger cap on the lead** breaks the promise whenever idle parcels have waited for longer than the cap, as after an emergency stop.
- **A bound on waiting by time** has the same flaw: after a stop of 15 minutes, every idle parcel would go before an urgent one. The bound is 64 overtakings, which is four full belts.
- **Earliest cutoff first for all parcels** would let parcels with no cutoff starve, and would change the belt wait of every site for no gain.

## The warning
A forecast is made when somebody asks, and is shared by the answers of one second until a row changes. A routine turn does nothing for it, and a pickup updates one mean. `Task.expected_at` and `at_risk` don't count when two tasks are compared, so a client that looks for changes sees none from the clock alone.
In that run of `central`, the time given at a parcel's saving was off by 16 s at p50 and 96 s at p95, with belt waits of up to 234 s. The time given at its pickup was off by 1 s at p95, with robots that pass through each other. Three of 128 tight parcels read `at_risk` when they were saved, and all three made it.
The console raises a destination with one stamped command for each parcel. A single command that named only the destination could act minutes late, on parcels that came after it.
