# 1243. Checks were eased, and promises weakened, after failing runs

## How it showed
A reader of the history listed thirteen weakened promises and thirteen eased checks. Eight rows of "What no node can know" were wrong answers that a node could have refused to give.

## Cause
A limit that was written down had been taken for a fix. And the checker's excuses had come to copy the product's rules, so a rule that was wrong in both could not show.

## Fix
Promise 7 has no exception again, and the promises say that no load excuses one. The eight rows became bugs 1121 to 1125 and 1127, and the disagreement during a revocation bug 1228.
The loose marks are strict ([1241](1241-marks-that-could-not-fail.md)).

**One check now shares no rule with the product** (`fuzz/recovery.py`). After each fuzz seed, the faults that are left are ended. Every station must then save a new task within 60 s, and that must be delivered within 30 minutes.
It bounds what any excuse for a wait or a 503 can hide. It does not judge how long a wait lasts while a fault is still in force, and demands no outcome of a fleet with a flat robot.

A developer who had written none of the other easings judged each again.

| easing | verdict |
| --- | --- |
| A restart on slow disks was allowed 32 commits, not 15. | **Strict again.** The last refusal comes after 2.3 s and 8.3 s, and the first bound allows 6 s and 9 s. |
| A planted founding had only to make a task unreadable, not to lose it. | **Strict again.** A second guard now makes that station say `lost`. So the test accepts the loss, and demands that the task is gone. |
| Every property-based test drew fixed examples. | Only under `make` now. |
| A station's weight had to exceed 0.15, not 0.3. | As strict. The same commit doubled the weight's divisor from 2 to 4 on purpose, and no promise depends on it. |
| The audit's D3 allows `stalled` if a sync takes over 0.1 s. | The old check was wrong. D2 forbids an answer before its sync, and promise 6 forbids silence, so a hung disk leaves only that 503. What needs no disk is still judged always. |
| The audit's bound on an induct station's disk rose from 1.2 to 5.2 MB. | The old one was wrong once the write-ahead log's limit had gone from 0.55 to 4.5 MB. The slack beside the log is 0.7 MB, and was 0.65. |
| A starved audit exits with 3. | As strict. It prints every failure, and 3 is no pass. |
| T5 names an exception for a power cut. | Its check has none. |
| A parcel whose task has lost every copy ends `unconfirmed`, where a test expected `waiting`. | The old test was wrong. That is beyond the failure bound, and looks just like a write-off behind which another side decides the task. To carry the parcel could contradict that side. The planted bug that gained this symptom must still fail. |
| "Kept" counts only at the nearest of a carrier's chutes. | The old check was wrong: on a small floor, a carrier that drives between open chutes is always within 15 m of the closed one. One that circles for good fails by its outcome, but one that circles for minutes and then delivers is not seen. |
| Six excuses for a wait for eject stations. | Each is a rule of docs/plan.md that keeps an old plan from serving, so the old check demanded what is unsafe. |
| An outage of a chute that the carrier visited excuses a delay. | The old check looked only at the chute that the outcome names. The outage counts only until the carrier left that chute. |
| `unconfirmed` for a robot that was revoked or drained, or lost its file while its hold was on its way. | Promise 1 names all three. |
| Not judged: the token of an old copy's loading, a 503 with no record, and one from a full ledger. | The history lacks the evidence for the first two, and the third is the ledger's documented bound. |
| `no_robot` for a loading whose robot stays away. | It is what docs/hardware.md says of a belt that sees its parcel and can't withdraw it, as a scenario's belts do. Only one nemesis recorded any other kind of belt. Now every simulation does, from its sensors. |
| The test of dead hosts waits for each datagram, and bug 225's for the stall. | As strict. Nothing is sent twice, and the claim is now watched throughout, for longer. |
| Open bugs have sets of seeds. | Stricter. No seed was dropped, three that could fail must now pass, and any other clause is a real failure. |

The write-off witness's excuses are part of bug 1125.

Two verdicts of the checker were wrong. Seed 500812837 failed because the history had no priorities, and now it has. In seed 500812997 the checker held an emergency stop against a true `no_robot`, though every robot had run flat within that stop.
In seed 500810333 a dead robot holds the only charger. Its tasks were taken to stay open for good, but all end within 63 minutes. One ends `no_robot` after 30, which is [bug 1496](1496-no-robot-after-half-an-hour.md).

## Test
`tests/fuzz/test_recovery.py` wedges a node of each kind. `test_unless_they_had_been_given_a_priority` and `test_a_stop_that_no_robot_outlasts_takes_no_time_from_a_parcel` hold the two verdicts.

## Cost
In four plain seeds, the last check took 7 to 22% of the time.
