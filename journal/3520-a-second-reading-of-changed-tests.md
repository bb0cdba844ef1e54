# 3520. A second reading of the tests that changed since a32d9c24

## The problem
No test, check or promise may be eased. So each change to an existing one was read again, as in [2780](2780-a-second-reading-of-changed-tests.md). Where a set-up had moved, the older form was run against the new code, and the newer form against code that lacked the behaviour.

## Eased, and put back
| test or page | what had changed | now |
| --- | --- | --- |
| the integration guide, which is run on a real site | It had lost its examples of `/v1/station`, `/v1/robots`, `/v1/ejects`, `/metrics`, a filtered page, and a batch with a good and a bad item. | `tests/runtime/test_site.py` runs them after the guide, with the same patterns. |
| `auction/test_strain.py` | The station was kept from asking. The older form fails, since the strained robot now spends every frame on replies and asks nothing. | Both forms run. A reply repairs both sides, so the older counts replies towards its lower bound. Only the newer fails without the pause between questions: 40 against a limit of 10. |
| `docs/promises.md` | Nothing was weaker than before. It had never said that no default site gives a false `delivered` or that the wire carries no bids, and did not name `contacts`, `protective_stops` or `--poses`. | It does. |

## The checker's two new excuses
- **A split of any chute that the carrier came to** ([1942](bugs/1942-a-carrier-waits-behind-a-split.md)) has the same limits as a crash of that chute, and a story holds them. Like that rule, it counts from the pickup and not from the arrival.
- **A confirmed station that never took office** ([1941](bugs/1941-a-crash-cuts-a-confirmation-short.md)) is excused by what the station itself did, which could hide one that hangs. A new story shows that its own 503s are still needless.

## Rightly changed
| test | why |
| --- | --- |
| the four tests that unplug a dock | A chute gets a permit only for a robot at its dock. So it still dies with none, and the assertions are the same. |
| `pilot/test_a_roll_after_backing_up.py` | The old placement now drives straight on, and is kept with a check for contact. The new one fails without the fix of bug 2773. |
| `auction/test_rebalancing.py` | The estimator takes the others' rates, whose mean with the default is the old 0.08. A turn now counts in a drive. |
| two refusals in `tests/process` | Solid robots and shared air now run on several machines. |
| `test_known_issues.py` | It compares whole headings, and finds a table after a sentence. |
| the audit's F4 | It leaves out only the one task of a new story, which F9 judges. |

## Marks that were removed
Bugs 1938, 1941, 1942, 2980, 2982 and 3060 have stories that now pass with their verdicts unchanged.
The door of bug 700 is mended beyond its five seeds: over 25, the longest trip fell from 199 s to 159 s, against a limit of 180 s.
Bug 2750 is not fixed. Its seed has another history, and the test of 1225 stands for it.

## The stages of `make test-full`
Their six commands collected 9,272 tests, which were exactly those of a plain `pytest`, each once. `make test` is now only a cross-section, but CI no longer relies on it.

## Do the new tests fail without their changes?
52 cases were run against the source of a32d9c24, and 38 failed. The other 14 are controls, or check older behaviour.
The new tests of several machines, of the audit, of the rate estimator, of the schedule and the settings page, and two that need a real site were not tried in this way.
