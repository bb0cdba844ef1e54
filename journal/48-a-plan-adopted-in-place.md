# 48. A plan is adopted in place

**Problem.** A new plan was a restart ([43](43-the-site-plan.md)), and a restart forgets what is not on the disk. An audit killed an eject
station and then ran `keys rotate`. A parcel for the dead chute was handed out, `status` said that nothing was wrong, and every timeout began
again. At full size, each change also made a station refuse work for 7 to 9 s. The aim was no restart, and no refusal over 1 s.
**The first is met. The second is narrowly missed: 2 of the last 12 changes took 1.1 s.**

## Design

A node adopts a fetched plan at the start of its next step, when no part of it is in the middle of anything (`plan/exchange.py`). The plan goes
to the disk. The `Setting`, the rules and the addresses are changed in place (`site/resolved.py`), and each part that derives something from them
has an `on_plan` method. Channels change their keys and keep their tickets. A ledger keeps its generation unless it now belongs elsewhere. The
auction keeps its claims unless the floor, the equipment, the handling time or the radio's rate has changed. A node restarts only for a new
address of its own, or a new strategy, radio channel or frame size (`needs_restart`). `tests/plan/test_in_place.py` tests that nothing is forgotten.

No ledger commits while its stations are on different plans, so the command gives the induct stations a head start of 0.5 s.

| alternative | why not |
| --- | --- |
| Restart, and save the timeouts and silent chutes first | Not built. A station has no clock that it trusts across a restart, and every ledger would still have to recover. |
| Restart one station at a time | Not built. Stations on different plans don't hear each other, so ledgers would be split for longer. |
| Offer the plan to only 100 eject stations a second (78a43f8) | Built, measured below, and taken out. |

The price is the one that entry 43 feared: a second path besides recovery, on which a part that lacks its `on_plan` keeps a stale value.

## Figures

`python benchmarks/live_change.py`: 600 robots, 40 induct and 300 eject stations as real processes on one quiet machine of 32 cores, at 12,000
parcels an hour. Each figure is one run's longest time, in seconds, between two good probes of any one induct station. With no change it is 0.11 or 0.12.

| change | restarting (13cb8e3) | in place (eb69da2) | ejects paced (78a43f8) | eb69da2, ejects on the robots' cores |
| --- | --- | --- | --- | --- |
| add a token | 7.05 | 0.89, 1.06, 0.39 | 0.77, 1.37, 0.33 | 0.97 |
| close an aisle | 8.65 | 1.24, 1.60, 1.87 | 0.59, 1.14, 1.29 | 1.30 |
| add a station | 8.84 | 0.60, 1.00, 0.97 | 1.38, 1.36, 1.08 | 1.34 |
| rotate keys | 7.26 | 0.62, 0.65, 1.41 | 1.22, 0.83, 0.62 | 1.10 |
| remove a station | 6.99 | 1.07, 1.40, 1.37 | 0.87, 1.11, 1.11 | 0.92 |
| revoke a robot | 7.29 | 0.45, 0.37, 1.16 | 0.53, 1.01, 0.65 | 1.08 |
| median | 7.3 | 1.03 | 1.05 | 1.09 |
| stations restarted by each change | all | 0 | 0 | 0 |
| slowest answer to a parcel | 7.81 | 0.80 | 0.77 | 0.66 |

No parcel was refused for good in any run. In place, none of the 552 parcels took over 0.8 s, but 9 of the 18 changes had a gap of over 1 s between probes.

**A wrong guess.** I took the gaps for 300 eject stations that read the plan at once, on the induct stations' cores. Neither pacing them nor moving
them helped. In those four runs, every gap of over 1 s began 0.4 to 1.3 s after the first induct station's adoption, when the induct stations
already agreed again. A last run, of the first three changes, gave 0.68, 1.15 and 1.16 s, but 36 of the 40 stations stayed within 0.7 s each time,
and an idle process on the same cores was never held up for 0.25 s. So single stations stall, and not the machine.

**A second wrong guess** was the station's broadcast of the plan by radio.

## The cause: waiting for a robot that is busy with the plan

In one more run, a thread in each induct station sampled the main thread's stack every 40 ms. In all six gaps of over 1 s that were examined, the station used no more than 0.03 s of processor time.
It was in `TransferStand.hold`, waiting for a robot in its berth to answer. That wait is 0.25 s at most, but a refused handover is tried again at once, so the API got one turn every 0.25 s
for as long as the robot was silent. Presumably the robot was adopting the plan, as 600 then do on 19 cores. One that dies in the berth is just as silent. Now only the first try waits, and a later one picks up the answer.

The samples also showed a full garbage collection of 0.3 s during the last change. An induct station now calls `gc.freeze()` after its imports.

| change | only the first try waits (e583f2c) | and `gc.freeze()` (cbbd035) |
| --- | --- | --- |
| add a token | 0.53, 0.79, 0.55 | 0.60, 0.60 |
| close an aisle | 0.77, 0.75, 0.72 | **1.09**, 0.89 |
| add a station | 0.72, 0.53, 0.60 | 0.78, 0.61 |
| rotate keys | 0.78, 0.63, 0.83 | 0.62, **1.13** |
| remove a station | 0.72, 0.61, 0.78 | 0.65, 0.50 |
| revoke a robot | **1.59**, 0.69, 0.74 | 0.61, 0.52 |
| median | 0.72 | 0.62 |
| time for which the induct stations' plans differed, in the last change | 0.52, 0.35, 0.38 | 0.10, 0.10 |
| slowest answer to a parcel | 0.67 | 0.48 |

Three of these 30 changes had a gap of over 1 s, where it had been 9 of 18. Those three were not traced. A gap includes the 0.1 s between probes and the time that the probes' own process waits for a core.
