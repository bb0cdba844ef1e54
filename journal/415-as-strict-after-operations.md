# Whether the tests that operations changed are as strict as before

## The problem

The work on operations (entries 340 to 355) changed lines in eleven files of tests and audits, and none in the checker. They were read by a model that had not written them, as was the last rewrite of `tests/client/test_patience.py`.

## Verdicts

| test | change | verdict |
| --- | --- | --- |
| `induct/test_request_handler`: a robot is put back | 3 s became 33 s. | Less strict. It now allows 1 s from the robot's next visit. A new story in `sim/test_maintenance`, with a radio, has the old 3 s from the request to the loading. |
| `induct/test_drains`: a lone station has lost its disk | 10 s became 40 s. | Less strict. It now allows 1 s from the robot's next visit. |
| `sim/test_nothing_waits_for_ever`: its station is retired | It waits up to 35 s for the robot to dock. | As strict. That only sets the scene: the station still dies with the robot on its dock, and the limit after it is the same. |
| `migration/test_opening`: a later release's disk | Two cases went, which refused a disk for its release's number alone. | Going back is now a feature, and their replacement refuses by protocol level, for both kinds of disk. But it no longer asked that the release be named, and the message didn't name it. Both do again. |
| `client/test_status_poller` | Two problems became one alarm. | As strict. The second is asserted under `also`, with the remedy. |
| `audit/site/stories/outages` | It reads `also` too. | As strict: that is the same set of problems, before and after. |
| `console/test_site_server` | The console may import `archive`. | As strict. The set is still exact, and has no test bed. |
| `runtime/test_sorting_site` | The text of one refusal. | Stricter. |
| `model/test_ledger_rows`, `cli/test_installing`, `console/browser` | Wider inputs, and shared helpers. | As strict, or stricter. |
| `client/test_patience` | Only its own threads see the fake clock, and reads don't race. | As strict, with the same limit. A client with no overtime limit fails all three cases, and one that forgets silent stations fails the last. |

One new test, of a robot that no call reaches, failed once operations were merged. The robot set out to ask, was answered by a call on its way, and rightly turned back. The test had passed only while the call came late.
It now has two cases with the same limits. A robot that is deaf to calls must reach the dock itself, and no longer only come near it. Any other must get its answer away from its space.

`runtime/test_day` read its two steps for a restart from the runbook, which no longer showed them as an example. The example is back, and the test reads it again.

## What stays slower

A drained robot no longer stands on a dock, which was the aim. So where no call can tell it, it hears up to 30 s later than before: with no radio, or when its only station has lost the drain with its disk.
A call can't overrule a robot, since that needs the version that the robot holds, which its reports lack. Sending a robot to a dock whenever a call is older than its state was not built, since a station that is merely behind would then move it.
