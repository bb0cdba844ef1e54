# 3400. A short `make test`, and a shorter CI

## The problem
`make test` ran all 8,650 tests that are not marked `full`. On a busy machine they took 12,400 s in all, so two cores needed over an hour. The set-up alone takes four of the 15 minutes that a newcomer should have to wait.
CI took 32 minutes: 2 for the set-up, 8 for those tests, 2 in plain Python, 16 for the full tests in real time (beside 11 on virtual time), and 3 for those that run alone.

## Which tests `make test` runs
| option | numbers | verdict |
| --- | --- | --- |
| Mark each slow test | 1,490 cases take over a second. | That touches most files, and goes stale. |
| Leave out what takes over 0.3 s | 5,592 cases in 398 s | Some modules keep no test, and no real process carries a parcel. Not built. |
| Run every nth test of a file | | One pick can take 239 s, and each new test changes the picks. Not built. |
| **Share a budget out among the modules, by recorded durations** | 5,014 cases in 348 s on two cores | Chosen. Eight cases that carry parcels from end to end are marked `main_job`, and always run. |

A test that `tests/durations.json` doesn't name counts as instant, so a stale record makes `make test` longer, and never hides a new test. A module's shared fixture is booked to whichever test came first, so about a minute of set-up is outside the budget.

On fresh clones, with two cores of a busy machine, as a user with no rights and no cache of packages:

| run | set-up and compiling | lint | tests | in all | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 3:55 | 0:27 | 5:59 | 10:21 | five failures: four of [bug 3401](bugs/3401-make-test-fails-on-debians-python.md), and one from an import that I had just added |
| 2 | 3:36 | 0:27 | 5:57 | 10:01 | passed |

`make demo` took 2:10 after the set-up, and kept every promise.

## CI
`make test-full` now runs every test, in three lanes at once. Collecting each stage's tests showed that each of the 9,236 is in exactly one.

- The tests on virtual time, quick or full, are one pool at the lowest priority from the start. It has gained the models of grants and the simulations of pilots and traffic, each of which used to hold eight cores that were meant for tests in real time.
- The six tests in plain Python run beside them, and only their four files are collected.
- The tests in real time follow each other: the ordinary ones together, 71 full ones with four cores each, 22 demanding ones with eight, and the two that run alone.

`--dist worksteal` gives each worker one stretch of the list. So the long tests are dealt out to the heads of those stretches, and the short ones keep their order and their shared fixtures.
`--dist load` with the longest first was not built: it hands the two longest to one worker, and makes every worker set up every module's fixtures.

Four cores are ample for a small site. With only half a core each, 61 of 62 such tests passed, in 3,400 s together. The other left a retired station's task waiting for 90 s, in `test_once_a_running_site_has_zones_the_loss_of_one_stops_no_other_belt`.
That was not traced. Its ledger changed replicas again just after the takeover, and `CarrierLeases.on_stall` adds `give_up_s` to every timer after a short stall, which would explain it. That file's two full tests keep their eight cores.

The whole CI had not been timed when this was written, and no change's gain was measured by itself. Most other full tests have no recorded duration until `make durations` has been run after one.

## What still wastes time
A planted bug's search begins at a seed that once caught it, and goes on from there when histories have shifted. The three longest such searches took 239, 128 and 107 s. They now start first, and their seeds were not looked for again.

## `skerry status` on 4,320 nodes
[Journal 2941](2941-status-on-4320-nodes.md) found no gain from a rarer collector, since wall times vary by more. Timing the collector itself, in four alternate pairs of runs, gave 0.15 to 0.19 s before and 0.07 s after.
The command's processor time fell from between 1.30 and 1.48 s to between 1.15 and 1.18 s. On one core of a busy machine, which the stand-ins shared, six runs took 1.02 to 1.54 s, and six without the change 1.08 to 1.64 s.
Going round `httpx.Client` to its transport might save as much again, but the tests of lost answers hook into that class.
