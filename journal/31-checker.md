# Checking agreement exactly, and fast
**Problem.** Promise 4 speaks of every set of nodes that stayed in one group, in every window of 5 s. Groups change ten times a second, so
six halls have 7,000 partitions of 3,840 nodes, and 8,400 tasks to try against them.

**Options, thought through rather than built.**
- Sample each window at a few instants. It raises false alarms, since one instant of agreement between two samples keeps the promise.
- Ask only when a whole group agrees. It raises false alarms too: a busy group always has a newcomer who has not yet heard.
- **Sieve, then be exact.** Every window holds a whole cell of half its length. Only a class of nodes that stayed together through
  a cell, and differs at both its ends, can hide a violation. Those few are followed change by change.

Two tricks keep it in NumPy. Nodes stayed together if their runs of group leaders have the same random 64-bit sum. And n views are equal
exactly when n x the sum of their squares is the square of their sum, so agreement through time is a cumulative sum.

| history | views | judged and reported in | memory |
| --- | --- | --- | --- |
| a fuzz run (judged only; seeds 0 to 19) | | 3 to 10 ms, under 1% of the run | |
| Hallbrook, 3,000 tasks, 1,000 s | 5.8 million | 7.2 s | 285 MB |
| six halls, 8,400 tasks, 700 s | 96.8 million | 39.9 s | 2.7 GB |

The last two are made-up histories, on a busy machine: `python benchmarks/checker.py DIR`, and with `--robots 3600 --tasks 8400 --seconds 700`.
My first made-up history crashed a robot every 1.25 s, and promise 3 came out as "not judged": no group was ever unchanged for 2 s. That is
what the counts beside each promise are for.

**How I know that it is right.** `tests/judge/test_against_the_slow_way.py` tries every subset at every tick, and agreed with the fast code on 6,000
random histories each for promises 3, 4 and 5, allocation time and merge time. Five bugs planted in the fast code (cells as long as the
limit, classes not split again, only the first window tried, any change of groups as an excuse, leavers never taken out) were each
caught at the test's usual size. Each parcel's belt wait, allocation time and kept claim were also worked out by a plain walk through
`skerry history`, for small.toml on virtual time (a test) and as real processes (once), and were the same.

**Where the words had to be read** is in docs/checker.md. Two of those came from the fuzzer:
- It found `unconfirmed` after an eject station crashed and came back with its disk. The first checker called that broken, always. But taking a parcel
  and writing so are two steps, and after a crash between them no design can know. The check now allows that case and only that: the crash is within 2 s
  of the drop, or the carrier is on the cell and was running within 2 s. This loosened a check.
- It found a withheld parcel being offered again in a long freeze, which breaks promise 3's frozen form. Withholding is our own idea and the
  promise makes no room for it, so that check stayed as it was.

`benchmarks/checker.py` has since been deleted. Commit 13cb8e3 has it.
