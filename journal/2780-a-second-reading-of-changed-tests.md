# 2780. A second reading of the tests that changed since f3c79fae

## The problem
No test, check or promise may be eased, so each change to an existing one was read again, apart from its change to the product. Where a bound, a seed or a set-up had moved, the older form was run against the new code.

## Eased, and put back
| test or check | what had changed | now |
| --- | --- | --- |
| `sim/test_scanners.py` | Two drains were longer, a trip could lose 3 s in place of 1.5 s, and the best of five charges counted. | The older forms pass, and are back. |
| the same | The base that a vehicle drives out had shrunk from five edges to two. | It is four, the longest that the pilot releases at speed there. |
| `pilot/test_no_contact.py` | Four pinned seeds were gone, and each vehicle had to drive 10 m in place of 20 m. | The seeds are back. The slowest vehicle drives 17 m in two minutes, so a third minute shows 20 m without a contact. |
| `sim/test_resting_robots.py` | A drain had replaced a crash. | The crash is back. |
| the test of bug 1163 | It had lost its limit of 90 s. | The limit is back, as the open bug [2780](bugs/2780-a-missing-parcel-ends-late-on-a-busy-belt.md). |
| the test of bug 1822 | It took `unconfirmed` for right where only the belt has a sensor. | It asks for `delivered`, and is marked with bug 1847. |
| promise 8's "passed over" | Slack also excused an overtaker of lower priority. | It counts only at equal priority. |
| the scanner fuzzer | Any fault of the radio excused every long stand of its run. | It excuses those that begin within a minute of it. Of 17 such seeds, 37278044 then has long stands. It is on random tracks, like bug 2500, and is not traced. |

## Rightly changed by new behaviour
| test or check | why |
| --- | --- |
| `test_supply.py`, `test_revocation.py` | A robot that stands unloaded at a dock for 40 s now makes its belt count as blocked. Both stories keep their verdicts, and stay clear of that. |
| cutoffs in `tests/induct` | Slack counts the trip, so a cutoff must be later to draw near during the story. |
| the test of bug 583 | A clock that is days ahead makes a parcel seem too late, and such a parcel has no lead. |
| `test_bench_vehicle.py`, `audit/site` | The bench is an ordinary vehicle, so an old file costs it its parcel. Its outcomes are still true, though some are now `unconfirmed`. |
| the tests of bugs 1494 and 1721 | A loading has a way back. |
| `grants.pml` | Rolls replace licences and the rule about new robots. Ten planted bugs replace seven, and the assertion is the same. |
| `test_known_issues.py` | The README names only kinds. Marks and rows must still match one to one. |
| `test_speeds.py` | The creep is faster, and a smaller excess over it must now give contacts. |

## As strict
- The shortcut in `quorums.py` is exact. More absent stations can only add to `short`, and never beyond `lacks_replicas`, which looks only at replicas.
- `test_emulator.py` has the same overload and the same bounds on rings as on sockets.
- `test_late_copies.py`, `test_flood_of_refusals.py` and `benchmarks/soak.py` still bound what a station remembers and refuses.
- The new set-ups of `test_eject.py`, `test_carriers_at_full_chutes.py` and `test_captured_robot.py` reach the same states as the old.
- In 32 cases that start with a chute down, robots are loaded just as at f3c79fae, since a station takes seconds to notice the silence.
- The searches for planted bugs start at other seeds, and ask for the same clauses.
