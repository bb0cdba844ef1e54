# 400. What a save costs, and why its two syncs stay in a row

## The problem
With syncs of 10 ms, six stations saved and cancelled 326 to 349 tasks a second, against a target of 400. A lone acknowledgement took 29 to 32 ms, against 30.

## The roofline
The load is closed: 48 clients, and two acknowledgements for each task. Each waits for the owner's sync and then for its mirrors'. A busy disk is on average half way through another sync,
so that is three syncs' time, and the limit is about 790 tasks a second. A lone acknowledgement can't take under 20.3 ms.

All the rest is processor time, and waiting for it. A task cost 12,900 Python calls, 10 datagrams, 3 turns and 21 polls of waiting requests, and about 10 ms over the six stations. The client took 0.35 ms, so it is no limit.
Warm, those calls would take a fraction of that: decoding a message takes under 2 µs. As with [robots](250-what-a-cold-step-costs.md), the code is cold at each wake-up.

We traced 70 ms acknowledgements on four busy cores. They spent 14 ms before the row was queued, 12 waiting for syncs under way, 28 in their own two, 7 between stations, and 9 from the commit to the client.
A station's eight clients travel as a convoy, so each waits for the processor time of the others.

## Overlapping the syncs is unsafe
Sending a row before its owner has synced it would save a third of that. But the owner may then crash without the row while four mirrors commit it and show it to a client.
If those are written off, the owner seals a ledger that it takes to be whole, and saves a repeat anew. `tests/ledger/volume_model.py` finds this in four steps with no disk lost, as `SEND_BEFORE_THE_SYNC`.

- Mirrors could keep an early row apart until the owner confirms it. But after a power cut they can't tell whether they have acknowledged it, so they would have to count it.
- Only changes to saved rows could go early. We found no counterexample, but did not build or model it. It needs a second message for each write, and one that overtakes the gate could push the held ones out of the replay window.
- Several syncs at once on one disk would gain against our delay, which only sleeps. We doubt that a cheap disk would do the same, and did not try.

## What each change gained
The first four rows are from a quiet machine, with three runs each, and each includes those before it. The others are from a busy one, on which three of the six stations had the change, and the two groups took turns.

| change | tasks a second | processor time | kept |
| --- | --- | --- | --- |
| before | 358 to 369 | 10.5 ms a task | |
| one dependency for five in the two busiest routes; no poll while only a commit is awaited; one message built for all mirrors | 390 to 400 | 9.2 ms | yes |
| answers before the auction's step, and fewer steps during a sync | 391 to 404 | 8.7 ms | as below |
| a collection every 10,000 objects, for 700 | 408 to 414 | 8.2 ms | yes |
| in place of the third: only turns while a client waits, and the step 5 ms later | +1.5% | the same | yes |
| the step 15 ms later | the same | the same | no |
| the end of a sync is told in one turn of the event loop, for two | +3.5% | +1% | yes |
| the logic waits until the disk's thread has begun | +1% | the same | no |
| the next sync begins before the last one's messages leave | +2% | +2.5% | no |
| no write of the count file | the same | the same | no |
| huge pages for the heap | not measured | -2% | no |
| the two routes without FastAPI | +5% | -6.5% | no: it would validate in two places |

A switch interval of 0.5 ms made no difference on the quiet machine. We had guessed that the framework and the threads' waits for the interpreter were the main costs. The collector, which found almost no garbage, cost as much as the framework.

## The result
Commits 698fd92c and 07d6bc8e took turns on 8 cores of a quiet machine. It was quicker this time than for the table above.

| | before | after |
| --- | --- | --- |
| tasks a second, from a bare client | 378, 413, 412 | 457, 462, 447 |
| the same from `benchmarks/stations.py` | 391, 395, 395 | 451, 447, 425 |
| that with no delay | 645, 595, 608 | 707, 690, 655 |
| a lone acknowledgement, ms, from a bare client | 29.5, 29.0, 29.1 | 27.7, 28.0, 28.5 |
| processor time a task, ms | 10.0, 8.7, 8.7 | 6.8, 6.7, 7.1 |

On four cores of a busy machine both targets are still missed at times, with about 300 to 500 tasks a second and 29 to 32 ms.
