# Filling robots, and waiting for their tours

## The problem

A robot carried one parcel, and drove back empty for nearly as long. A model of season.toml, with a central dispatcher, said that two load positions cut belt wait p99 from 24 to 8 s, and raised the most deliveries by 41%.
In that model, choosing chutes and their order together gave 44,200 an hour with three positions. Each parcel's own best chute gave 40,500 in the best order, and 34,000 in the order of loading.

The stations had to fill robots, plan tours, and keep waiting for a parcel that is second in line, also at a mirror and after a restart.

## How a replica knows which parcels share a robot

| option | why not |
| --- | --- |
| All open rows with the same carrier | A lost parcel would be renewed by each later trip of its robot. A delivered companion could not be found, so `expected_at` would forget the first stop. |
| Rows whose pickups are close in time | An emergency stop in the berth parts them, and a small floor joins two trips. |
| The robot names its parcels at each dock | Three task ids don't fit into `Ready` beside the auction's 900 bytes. So `Ready` has only counts. |
| The planned order in each row | It changes with each parcel and each blocked chute, and would need a version. |
| **A 16-bit trip number in each row** | Chosen. It takes the last 3 bytes that the largest row had to spare, and is committed with the carrier. |

The order is not stored. A replica works it out again from the chutes in the rows, with the function that planned it.

## When the tour is planned

It is planned as each lift begins, since the robot is then surely in its berth, and is sent with that parcel's token. A full robot so needs no further message.
A plan at the end of the lift could come after a paused station's robot had left. A robot that never hears the tour goes by its labels, and each of those chutes is still one of the task's.

A first weight of 0.01 for each second until a delivery was too small. In a test, it kept a parcel aboard for 180 s more to save 2 s of driving. It is now 0.1.

## Leases

A lease allows for the longest order of the other stops, and for 60 s at each other chute, since the robot may reorder its tour without telling anybody. A sighting or a receipt of one parcel renews the others, and no token is voided while a companion's lease runs.
The cost is that a dead carrier's parcels are overdue, and given up, a minute or more later for each companion.

## Which parcel goes second

The model found little gain in choosing among the waiting parcels, since a belt that keeps up offers no choice. A saturated belt offers up to 16.
A part-loaded robot now gets the one that saves the most against a trip of its own, among those that came within 40 s of the first. An empty robot still takes the first, so no parcel waits for more than the rest of one trip's loadings.

## What each rule gains

These are deliveries an hour in `skerry sim --strategy central`, on one seed. Hallbrook had 8 belts, 80 robots that pass through each other, three chutes a destination, and 7,000 parcels an hour on offer. One position delivered 2,970.

| | two positions | four positions |
| --- | --- | --- |
| each parcel's own chute, in the best order | 4,102 | 5,512 |
| chutes and order planned together | 4,410 | 6,112 |
| and the waiting parcel that suits the tour | 4,778 | 6,480 |

## Full scenarios

Each is one run of the auction on seed 901, before the changes of 0.5.0 to jams. The sort-overload runs had `per_hour = 40000`, and were not drained.

| scenario | one position | two | four |
| --- | --- | --- | --- |
| sort-overload | 16,130 | 24,520 (1.52 times) | 30,510 (1.89 times) |
| sorter | 17,180 | 19,880 (1.16 times) | not run |

The sort-overload runs broke no promise, and gave no parcel up. The sorter jams, as the model warned: its deliveries fell from 391 a minute to 268, which is under the 287 of one position.
It broke promise 7 with 39 long stands. It gave no parcel up, but one was still aboard when the drain ended, since its robot had gone to the chargers.
About 380 robots were loaded at a time, against 290, and the late ones were spread over the middle of the floor. With `central`, whose robots send no status reports, some parcels were given up there. After the changes to jams, `central` still fell from 387 a minute to 287 in seven minutes. A limit on the robots in the aisles has not been tried.

## Not tried

A chute hears of each parcel for which it is chosen, but not when a tour takes that parcel elsewhere. So it overrates its load a little.
