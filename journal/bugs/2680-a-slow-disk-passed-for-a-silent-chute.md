# 2680. A station took its own slow disk for a chute's silence

**How it showed.** When three-seasons stopped saving on a busy host (bug 730), its eject stations took 2 to 5 cores, where they usually take 0.3.
No ledger sends them rows, so we counted the induct stations' messages in `skerry sim`: 40 stations at season's load, 20 robots, and syncs that take a random time with a mean of 1 s.
Repeats of rows stayed flat. The questions to chutes doubled every few seconds.

| a station's messages a second, from second | 16 | 24 | 32 | 40 | 40, after the fix |
| --- | --- | --- | --- | --- | --- |
| `Inquiry` | 0.6 | 4.0 | 16 | 34 | 5.7 |
| `Ping` | 1.4 | 7.7 | 22 | 40 | 5.3 |
| `Suspect` | 1.0 | 3.8 | 10 | 12 | 0.5 |
| its turns | 38 | 45 | 82 | 133 | 49 |

**Cause.** Every message waits at the gate for the station's earlier syncs, but `EjectMonitor` judged a question 0.5 s after it was queued. The station still heard others, so the silence counted as witnessed.
It then pinged the chute ten times a second, asked by way of its mirrors, and told every other induct station to watch that chute. Those had slow disks too, and raised alarms of their own. So the feedback grows with the number of stations.

**Fix.** A question that is still at the gate when it is due to be judged gets at least 0.5 s after it has left, and is not repeated meanwhile. A silence is then counted more slowly, and never faster. Nothing changes if the question leaves within 0.5 s.

**Test.** `tests/induct/test_needless_work.py`, which also shows that a station with a slow disk still notices a dead chute.

**What is left.** A few false alarms remain. We suspect first contacts, whose challenge makes the question pass the gate twice. The fix does not make a disk quicker: that run saved 92 tasks with it and without it. We did not run three-seasons again, so 730 stays open.

**A wrong guess.** We first meant to hold back the repeats of rows. They already follow the round trip, which includes the gate.
