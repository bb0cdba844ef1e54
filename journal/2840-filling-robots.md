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
