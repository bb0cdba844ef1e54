# 130. A world with solid robots

## The problem
The test bed's robots passed through each other, so no figure included traffic, and no rule for traffic could be tested.
The world had to keep bodies apart without ever helping a robot, for 1,100 to 3,600 robots, in `sim` and in `run`, and leave other scenarios as they were.

## Choices
- **Timers, not a tick.** A tick of 50 ms would visit 3,600 vehicles 72,000 times a second, and would put its own rounding into every trip. With one timer for each vehicle there are three steps for each cell (ask, answer, free).
  Every call first does what is due, at its exact time, so the outcome doesn't depend on who looks when. A test compares runs with and without an onlooker. The tick was not built.
- **A vehicle always plans to stop on its last held cell,** and plans anew at each grant. "Can always stop" is then no rule to enforce, but the only motion there is.
  A grant that was asked for in time comes at the very moment at which braking would begin, so a lone vehicle is where a ghost was `sense_s` earlier, to a millionth of a cell.
  For that the answer's time is set to the braking time, since `(t - sense_s) + sense_s` need not be `t`.
- **One request at a time,** as the format has it. So `sense_s` above the time for one cell (0.67 s at 1.5 m/s) caps the speed.
- **The radio reads the engine's positions.** The other way was to publish a `Trip` at each stop, start and new route, as ghosts do. That keeps two copies of the motion, which only several machines need, and those are refused.
- **`SolidPhysics` is a subclass of `Physics`.** Parcels, lifts, faults and batteries are shared, and driving, berths and stopping are replaced. It still inherits the ghosts' idle trips and berths. A common base class would be cleaner.
- **A route is joined at the last held cell, or the vehicle stops there.** A robot's knowledge is always a little old. Ignoring a stale route could go on for ever while the vehicle drives. After a stop, the next route fits.
- **A chassis that takes routes has a second method** (`RouteFollower`). Adding routes to `Aim` would have changed every driver, for vehicles that choose their own way anyhow.
- **A freeze stops a vehicle at once,** between two cells if need be, because promise 3 relies on a frozen fleet's standing still.

## What it costs
Vehicles drove round loops, five to a loop, at 1.42 cells a second each. Figures are milliseconds of processor time for each second of the run, from one run each on a machine that was overloaded by other work. They show the order of magnitude only.

| robots | build | holds and motion | positions, 10 times a second | sight, once a second | packing the record |
| --- | --- | --- | --- | --- | --- |
| 1,100 | plain Python | 14 | 4.1 | 1.6 | 1.1 |
| 1,100 | compiled | 5.9 | 1.9 | 0.6 | 1.2 |
| 3,600 | plain Python | 99 | 45 | 9.5 | 7.8 |
| 3,600 | compiled | 37 | 11 | 2.3 | 6.2 |

Compiling gains a factor of about 2.5, so `holds.py` and `leg.py` are hot. In a profile of narrows.toml's first minute, vehicles' reports, with all that the engine does for them, took 3% of the time.

An hour of 1,100 vehicles of mixed speeds took 5.0 million cells. Their record is 46 MB, or 4.5 bytes for each hold or free.
With equal speeds it was under 2 bytes, but that was the loops' regularity, and no fleet will be like it.

## What it shows today
Robots still take the shortest way. One robot delivers as fast as a ghost. Fleets lock up at the induct stations first, where those who come stand in the way of the one that has been loaded.
On seed 1, narrows.toml delivered nothing, with 228 long stands, and three minutes of solid-peak.toml had 589. Neither had an overlap.
