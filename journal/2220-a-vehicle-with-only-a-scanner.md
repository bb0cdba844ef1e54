# A vehicle that has only a scanner

## The problem

Solid robots kept apart by holds, which no real vehicle has. Sixteen virtual VDA 5050 vehicles with bodies deadlocked on floors where the test bed kept promise 7
([bug 2021](bugs/2021-real-vehicles-touch-and-deadlock.md)). New rules of traffic could not be judged until the test world had such a vehicle.
[docs/scanners.md](../docs/scanners.md) describes the result. Only the chosen options were built, and the others were ruled out by calculation.

## What a turning square sweeps

A 0.7 m square has a diagonal of 0.99 m, and cells are 1 m apart.

| option | verdict |
| --- | --- |
| The body turns without sweeping, as in the study that came first. | It is kinder than any real vehicle. A vehicle that has nosed 0.18 m towards a cell is 0.12 m from the body there, whose corner swings out by 0.145 m. |
| It sweeps, and nothing guards the turn. | Two neighbours that turn at once touch if their errors add up to 1 cm. No rule can prevent that without a radio. |
| It sweeps, and stops in its turn when a body is in its circle. | Two neighbours can each stop with a corner in the other's circle, for good. |
| **It sweeps, and begins no turn while a body or another turn is in its circle.** | Chosen. Promise 9 now assumes such a field of a real vehicle. |

The first guard had no clearance. In one of 20 seeds of a queue that turns at once, two corners passed within 1 mm, which the checker calls a contact. It now keeps 2 mm.

A leader that turns puts a corner into the protective field of a follower that stands behind it. If that cost the follower its 2 s of restart, each corner of each queue would lose about a second.
So only a vehicle that was moving has to wait for its restart. This is an assumption about real vehicles that nobody has checked.

A queue on the middles of cells has gaps of 0.26 to 0.34 m, because of the errors. A warning field that always kept 0.3 m would stop half of the vehicles just short of their berths.
So a vehicle goes up to 5 cm closer if its base ends there.

## Ticks, and a record without samples

Holds need no ticks, since a vehicle's motion depends only on its own cells. A scanner's gap depends on every neighbour's motion, so these vehicles tick every 0.05 s.
Those that stand sleep, until an order comes or the body that bars them moves.

A pose at every tick would be 20 rows a vehicle and second, and still say nothing of the time between. The record has a row only when a vehicle's acceleration or course changes, and gives its pose at every instant.
The checker halves spans of time until it has proved a pair apart, or found it within 1 mm. A test has it find two corners that overlap for 0.05 ms.

| vehicles, all driving | the world | the checker | the history |
| --- | --- | --- | --- |
| 1,100 | 21 to 29 µs | 8 µs | 38 bytes |
| 3,300 | 35 to 57 µs | 8 to 10 µs | 36 bytes |

These are for a vehicle and second, compiled, in two runs on a busy machine. The world's figure has orders, ticks and records, but not the reports to the robots, which cost more.
With them, in the first 25 s of solid-overload, the world took 256 µs for a vehicle and second, against 221 µs with holds. It made 2.6 reports against 1.4.

Random sites showed a flaw in the record. Rounding could leave a speed of 1e-17 m/s, so that no row was written as the vehicle stopped, and the record rolled it back by 4 mm. So low a speed is now zero.

## The creep

The rule under study lets a vehicle cross a lane blind, at 0.15 m/s through the 0.1 m margin of that lane's field and 2 cm either side.
One vehicle did so while another came at 1.5 m/s, in 700 phases, with both errors of position at their worst in either direction.

| contacts in 1,400 runs | 0.15 m/s | 0.20 m/s | 0.30 m/s |
| --- | --- | --- | --- |
| with a warning field | 0 | 0 | 22 |
| without | 0 | 0 | 45 |

**A wrong guess:** 2 cm looked too little, since two errors add up to 4 cm, and the creep then no longer outlasts a stop. But even with no margin, 0.15 m/s gave no contact.
The creeping vehicle sees the other well before that has stopped. Oblique crossings and meetings head on have not been tried.

A first test drew the errors at random and shifted the phase by whole ticks. It found no contact at 0.30 m/s with a warning field in 100 runs, so the test now sets the worst errors and shifts the start by centimetres.
