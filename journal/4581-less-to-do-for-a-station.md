# 4581. Less to do for a station

**An induct station takes a quarter less, and an eject station a fifth less. The aim was two thirds less, and is missed.**

## The problem
At full size 120 induct stations took 4.0 to 5.5 cores, which is 33 to 46 ms a second each. In season each took 27. We guessed that the difference was work that grows with the site.

**That guess was wrong.** These are counts from simulations of both sites, a second and for one induct station. Clients read each open task every 5 s there, where a real run reads one list.

| | season | three-seasons |
| --- | --- | --- |
| steps; of which whole turns | 55; 24 | 48; 20 |
| the ledgers' messages | 22 | 17 |
| chutes' states | 4.6 | 3.9 |
| chutes' answers and statuses | 3.0 | 2.7 |
| steps for frames | 13 | 17 |

Both were counted in their first two minutes. The same work costs more on a machine whose 32 cores are busy. A station sleeps 40 times a second and wakes with cold caches, so a wake-up costs about 600 µs, and its profile is flat: no part has a tenth.

## The roofline
A parcel is five commits. With six replicas that is 75 messages and 30 syncs, and its keepers add 24 messages and 12 syncs. Heartbeats and questions to chutes add about 5 messages a second, and the radio a dozen steps.
So a station at 600 parcels an hour has about 40 wake-ups and 5 syncs a second. We estimate 60 µs for a cold wake-up and 300 µs for a sync with no Python at all, which makes 4 ms a second, or 0.5 cores at full size.

## What was done
The runs are of scenarios/other/quarter-season.toml, whose nine belts each have season's load, as real processes. Both versions ran at once on the same four cores of a busy machine.

- **A loop of its own** (`runtime/station_loop.py`), in which asyncio waits, and plain threads for syncs. asyncio and `concurrent.futures` had a fifth of the samples.
- **Routine messages take no turn and no step.** Those are a ledger's rows and replies, keepers' answers, and reports that name no task. The ledgers' timers take none either. `tests/fuzz/test_skipped_turns.py` makes the skipped turn after all, and checks that it does nothing. It found that a waiting request may depend on any message, so nothing is routine while one waits.
- **The channels and their round trips are compiled,** with C types.
- The price of charging reads three fields of each intent, in place of making a thousand tuples.

| ms a second for each station | before | the first three | and transfers that sleep, and the last |
| --- | --- | --- | --- |
| induct | 26 | 21 | |
| induct, three more seeds | 24.6, 25.8, 25.1 | | 17.7, 19.4, 18.9 |
| eject, those seeds | 0.55, 0.57, 0.60 | | 0.44, 0.48, 0.49 |

The three changes were not timed apart. By their shares of the profile we had expected a third from them, and got a sixth: a function that is no longer called leaves many of its cache misses to the next.

## What failed
- **Compiling 28 modules of the station and the ledger without types** took 26 ms against 23.
- **Huge pages for the heap** saved a ninth, and made a station 115 MB in place of 43.

## What is left
This is one run with timers round the node's calls, in ms a second.

| | |
| --- | --- |
| 5.5 turns, with the auction's steps that go with them | 4.1 |
| 20 messages of the wire, and their answers | 4.7 |
| other steps of the auction, and the dock | 2.4 |
| the threads that sync | 2.7 |
| HTTP, the loop and the kernel | 4.5 |

Only fewer commits, or a ledger with C types throughout, would take much of that away. The first changes the protocol, and the second would stop the tests that plant bugs in it.

One kind of message does grow with the square of a loaded site: a chute that is full or busy tells every induct station so, every 5 s. We estimate that at 3% of a station's time in three halls, and 15% in sixteen. An idle site sends none. A longer period would delay a restarted station's news of full chutes, so it was left.
