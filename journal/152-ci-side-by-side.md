# 152. CI side by side

CI took 26 minutes on 32 cores at 2a90ffed, measured once while other work had about half of them.

| part | then | why |
| --- | --- | --- |
| `make test` | 367 s, and 55 s in plain Python | It had 12 workers, each with a fixed share of the tests. |
| `full` tests on virtual time | 339 s | One exploration took 321 s on four processes. |
| `full` tests in real time | 694 s | They ran one after another, and mostly slept. |

No test was dropped, shortened or loosened. These changed together, so what each gains alone was not measured:

- Workers take tests from each other when they run out, and CI has 24.
- The tests in real time run on four workers, each pinned to eight cores of its own. Some starve a fleet on purpose, so they must not share cores with each other.
- The tests on virtual time run meanwhile, at the lowest priority. The longest exploration has 16 processes.
- A planted bug's search begins at a seed that catches it. When histories shift, that seed must be found again: one stale start made a test search for over eight minutes.

At 6b8b940c, `.ci/run` took **12 minutes** on a fresh clone, in one run, with a fleet draining beside it for the first three. `make test` took 214 s and 74 s, and then the two kinds of `full` tests 343 s and 251 s side by side.
The longest single test is now the exploration of a retirement, at 293 s.
