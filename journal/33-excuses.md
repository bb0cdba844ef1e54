# 33. An excuse has to hold when the decision was made

The audit wrote eight false stories, and the checker passed them all. An eject station that paused for 20 s
excused a give-up 870 s later. A healthy carrier could be declared lost a second after its pickup. A station could
answer 503 to everything. The fuzzer's clean record for promise 1 therefore said less than it seemed to.

The cause was one shortcut: the history shows when an outcome was read and not when it was decided, so any excuse
between submission and reading counted.

## Options
1. **A fixed window before the reading,** since the client reads every 5 s. Wrong whenever a station is away: the
   fuzzer's seed 624 had an outcome read 57 s after its station had last answered.
2. **Have the station record its decision.** The checker would be taking a node's word.
3. **Have the client record when the task's own station last said that it was open** (`unseen_s`). Chosen. A mirror's
   "open" doesn't count, as it may lag.

The rules are in [checker.md](../docs/checker.md); each story is in `tests/judge/test_excuses.py` (the 503 in `test_promises.py`).
Two excuses are new. A crash after a spell of failed writes is a lost disk, which the old
rule had let through as "in the act of taking". A station and its mirror that are both retired are beyond the bound.

A wrong guess: that the history held every outage. A partition between machines was off the record, so the new rule for
503s would have failed an honest run on several machines. Each machine now records whom it misses (`apart`).

A review found that excuse too wide in its turn. The history didn't say who had missed whom, or who mirrors whom, so a moment's lost contact between any
two machines excused 30 s of 503 at every station, and an eject station counted as gone even for an induct station on its own side. Both are
recorded now (`missed_by`, `mirrors_of`), and the cut must lie between the parties (`TestPartition`). One honest run
was tried against it: four machines on loopback with 8 robots, cut in two for 20 s and then in three for 50 s. Its 4 refusals with 503 were all excused.

## What the stricter check found
`skerry fuzz --seeds 900`: one failure of promise 1, seed 624. An eject station was cleared to take a parcel and crashed. The
carrier waited out its patience and used the reject lane. Seven seconds later the station was back, while the ledger, itself
paused for a while, had not yet taken it for gone. So the parcel ended `unconfirmed` with both station and carrier alive.

- *Let the carrier vouch for a reject, as it does for a drop.* Not built: it can't tell its own reject from a take in the
  same instant, so a rare honest `unconfirmed` would be traded for a rarer false `carrier_lost`.
- *Let a carrier that the station had answered wait half as long again,* so that the ledger decides first. Chosen; the seed
  passes, and `tests/robot` has the story. This narrows the window and does not close it: a longer outage of the induct
  station opens it again, and the checker will then say so. (It did, and the first option was built after all: [14](14-last-failures.md).)

After that, `skerry fuzz --seeds 1500` passed, as did 100 seeds each of `cbba` and `central`, and once, 300 seeds with the shipped
timeouts in place of the fuzzer's short ones.

## Three figures that flattered
- **Faults spared the dispatcher in `sim`.** "Claiming" was looked up in the stations' views, which name a robot only at the dock.
  In `skerry sim scenarios/peak.toml --strategy central --seed 1`, 1 of 15 pauses found a victim; by the robot's own view, as
  `run` had it all along, 15 do. On small.toml, where a parcel seldom waits, the crash still often finds nobody (of seeds 1 to 6:
  2 under central, 4 under the auction), and the report says so.
- **Radio bytes** left out the 60 bytes that each frame costs, which favours many short frames. Both are reported now.
- **Allocation time** counts a parcel that goes straight to a robot at the dock as no time at all. It is now also given without them.

## Three excuses that were still too wide
The second audit ([90](90-audit.md), finding 3) got two false `carrier_lost` stories past the checker, and reading it showed two more holes.

| it excused | because | now |
| --- | --- | --- |
| a lost carrier after a partition of 1.3 s | delays were added up, one for each party that noticed | they are a union of stretches (`judge/spans.py`) |
| the same after a pause of any induct station; a 503 during one | it did not ask who keeps the ledger | it follows that ledger's keepers (`judge/keepers.py`), and the trouble must leave no 10 s to save in |
| a give-up after 20 s, where stations wait 270 s | one constant had to fit the fuzzer too | `start` states the patience, and the shipped one is the default |

The stories are in `tests/judge/test_excuses.py`, and 13 cases fail on the checker before (2a4480b). Five older stories had relied on the holes,
by excusing with one mirror or a stranger; they now bring a real excuse or expect a finding.

We expected the fuzzer to turn up real bugs, or honest runs that the keepers' model wrongs. It found neither: seeds 0 to 3,299 pass. So do 250 seeds with
the shipped timeouts and a third of the outages stretched to 100 to 450 s (197 give-ups), and `skerry sim scenarios/chaos.toml --seed 201` (7 give-ups).
No run on several machines has been judged by these rules. A request that gets no answer at all is still excused by any outage of its own station while it lasted.
