# Were any tests or promises eased?

Every change to an existing test, the checker, the fuzzer, the world, a scenario or a promise, since scanners and traffic control were first complete, was read by somebody who had not written it.

## Eased, and put right

| change | what was lost | now |
| --- | --- | --- |
| [Bug 2502](bugs/2502-a-top-speed-lowered-unannounced.md) was closed by refusing data sheets, and the fuzzer drew only the others. | The same sheet is accepted if it states its low speed, and still breaks promise 7. | The bug is open again, with a test. |
| The test of pauses on a busy floor allowed any breach of promise 7 but a late stand. | Overlaps would have passed, and so would an early jam that no pause explains. | Long stands are its only allowed findings, and each must be under 60 s without its paused time. |
| demo.toml got scanners. | Its test no longer ran robots with holds. | It runs both. |
| A VDA 5050 vehicle that ignores `theta` drives on. | Only its log said that it is outside promise 9. | The assumptions say so, and `skerry status` names it. It still drives. |
| The fix of bug 3000 made the test of crossing a paused place load its robots first. | No test checked that a place which is paused earlier is not crossed. | One does again. |
| Promise 1 said that promise 7 doesn't hold in a pause. | That also waived overlaps. | Promise 7 excuses only the wait. |

## As strict as before

- [Bug 2770](bugs/2770-a-drift-into-a-half-turned-neighbour.md) is closed by an assumption, which real scanners can meet.
- The tests of 1745 and 1928 play both histories, and find the same states. So no node can know.
- Seed 560419019 is now expected to fail. It is the seed that first showed the open bug 1941, and its new history was traced to that.
- The checker's rules for several parcels come down to the earlier ones for one parcel.
- The audit's `steers_round` keeps its sites as they were. Later stories try the new default, but with no bodies, and its README says so.
- The audit now excuses a 429 while a cut dock link hides the end of a pick, which no station can know of. Its other new excuses need several load positions.

## What a pause costs promise 1

One paused place puts off `no_robot` and `carrier_lost` on the whole site, for as long as it lasts, and a dead carrier is waited for 30 minutes longer. The promise says so. A narrower rule would need to know where a silent robot is.

## The upgrade

A site of 0.4.0 with two VDA 5050 vehicles, on a floor that is one cell wide, was made with that release. Its robots refuse to start under 0.5.0, and start again with `steers_round`.
Neither the changelog nor the runbook warned of that before the step that has no way back, and the runbook applied the plan only after the start. A stopped site also needs `--accept site-stopped` for that. Both pages now say all of this.
