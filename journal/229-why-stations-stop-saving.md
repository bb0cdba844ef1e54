# Why stations stop saving when processors are short

## The problem
[177](177-overload.md) left bug 730 untraced: six halls on 32 cores, and one hall on one core, stop saving. Two causes are found. One is mended, and **the larger is open**.

## Method
The machine was busy, so nearly all figures are counts on virtual time, of one run each. Processor times are samples inside `InductNode`, without sockets, HTTP or disks.
Shortage is modelled by `SharedProcessor` in `tests/sim/test_slow_start.py`: all packets of the wire wait in one line, and each takes a fixed time. It is harsher than a real station, which shares one turn among waiting packets, and whose socket drops the excess.

## Mended: work in inducts times ejects
Each chute had its drain read from all induct stations as it started, at twenty chutes a second. That gave every station 40 turns a second, for 15 s in one hall and 90 s in six: all of the 45 s cut, and none of the seconds in which real-peak was timed.
A read that took over a second was thrown away, and begun again elsewhere.

On a site of over 16 induct stations, 32 chutes now ask the same station, which gathers them for up to 1.6 s and makes one read, with 32 s for it. No chute joins a read that has begun. A parcel that comes sooner has its own read, as before.

| idle site | before | after |
| --- | --- | --- |
| one hall, seconds 2 to 17: messages of these reads | 23,400 | 1,248 |
| the same: all packets; turns | 30,400; 26,400 | 9,200; 4,800 |
| six halls: messages of these reads a second, seconds 4 to 7 | 9,560 | 480, under load |

Three smaller things went with it, and were not timed apart:
- `PlanAcceptor` asked every unheard station for its ballots four times a second. It had escaped 177's counts, since it doesn't use `Channel`. It now uses `RollCall`. On a line of 0.3 ms, requests fell from 13,400 to 5,500.
- `PlanWitnesses` listed every station's host in each turn, which was 8% of six halls' start.
- A quorum read compared all replies at each one, which was up to 7% of it.

## Open: repeats that feed on lateness
A hall's start takes 25,000 packets, and six halls' take 510,000, with 300,000 turns and 40 to 55 processor seconds. Every pair of induct stations has four exchanges: `Hello`, `Ping`, `RequestBallots` and `ShareServiceState`.
That makes answers late. Each question is then repeated many times, and every repeat is answered, so the line never empties. For 40 induct and 300 eject stations with no load:

| time for a packet | seconds until all serve | with A | with A and B |
| --- | --- | --- | --- |
| 0.02 ms | 1 | | |
| 0.05 ms | 3 | | |
| 0.07 ms | 6 | | |
| 0.1 ms | 4 of 40 serve at 24 s; before the mends, none | 16 | 5 |
| 0.2 ms | not run; none at 0.15 ms | none at 24 s | 12 |
| 0.3 ms | none at 40 s | not run | 32 of 40 at 24 s |

The repeats, in the order in which they take over:
1. `FailureDetector` greets 64 silent stations a second. The floor of `RollCall` adds 40 greetings and 40 pings, and its last eight peers are asked in every round.
2. `Proposer._repeat` sends `Poll` and `Prepare` every 50 ms, with no back-off.
3. `Install` and `FetchRows` (see `_RETRY_S` in `state_transfer.py` and `_OFFER_AGAIN_S` in `replica.py`).
4. `Replicate`, which is the commonest message once ledgers form, although it has a back-off. Why is not traced.

Two trials, of which neither is in the code:
- **A.** The detector greets 4 at once. After four rounds, `RollCall` uses its floor only in every eighth. The proposer waits half the age of its phase, up to 1 s.
- **B.** `Channel.send` drops a body that it has sent to that peer before, until half the time since the first copy has passed, up to 2 s. It forgets a body after 3 s.

B is five lines, and in this model turns collapse into delay. **But it is not safe as it stands.** `EjectMonitor` and `Retirement` take many unanswered pings for proof of silence, and B would not send most of them.
So the next step is to give that back-off to the ledger's messages alone, and to fuzz it. It will shift every history, and slow recovery on a lossy wire. After that, make the four exchanges of a start one.

## What was not the cause
- **Steady work in six halls.** With 3,600 robots and full load, seconds 10 to 13 cost a station's logic 6 ms and 20 turns a second. A quarter of that is the auctioneer, and a tenth the handover with its polls.
- **Chute states.** A free and quiet chute sends none.

Why real-peak's stations rose from 0.54 to 0.70 cores is not traced. The simulator doesn't run the disk's thread, which each commit and each second's probe now go through.

## As real processes
Six halls were not run again. One hall for 35 s on two cores saved all 112 tasks, and broke promises 3 and 4. It had passed that at times before.
**On one core, none of 124 tasks was saved in 35 s: not before the mends, not after them, and not with A and B.** The three runs were side by side on a busy machine, and the induct stations got about half a core.
So either a packet costs 0.3 ms or more there, and the start outlasts the run, or there is a cause that the model lacks. A longer run with A and B would tell which, and should come first.

CI then showed such a cause. While one hall ran on one core, **every sync on the machine hung** for up to 30 s, and two tests on other cores failed. All 40 stations of the hall said "a sync has not returned".
Our guess is that starved processes hold up the file system's journal. A run with its disks in memory would tell. Until then that test runs alone.
