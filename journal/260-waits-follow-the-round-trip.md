# 260. The ledger's waits follow the round trip

## The problem
[229](229-why-stations-stop-saving.md) found that the ledger repeated its requests every 50 ms, so that late answers made more of them. Its one measure of the round trip ran from a station's oldest request to any message from that peer.
That counted lost packets as lateness, ignored everything over a second, and on a large site took the median of peers that had not been heard since the start.

## The choice
A packet between two induct stations now carries its time, and echoes the peer's last time plus how long that was held. It costs eight bytes, and a packet with no room goes without. The stamp is made before the gate, so syncs count.
`net/round_trips.py` turns that into one wait for repeats and one allowance for timeouts. Dropping repeated bodies in `Channel` (229's trial B) was not taken, since it would also drop the pings that prove a silence.

The table has 229's model, with 40 induct and 80 eject stations: all packets wait in one line. Each cell is one run on virtual time, and gives the seconds until all stations serve and know the drains, and the packets until then.

| time for a packet | before | with the estimator | with one exchange too |
| --- | --- | --- | --- |
| 0.001 ms | about 25,000 | 0.5 s; 21,700 | 0.25 s; 14,000 |
| 0.1 ms | not within 10 s | 3.5 s; 34,200 | 2.0 s; 19,700 |
| 0.3 ms | never | 13.8 s; 45,400 | 6.3 s; 20,900 |
| 0.6 ms | never | not within 60 s | 40.5 s; 67,600 |

These are the messages of six stations that save a task a second each, in the 30 s after one restarts. They were counted while the constants were still being tuned.

| time for a commit | before | after, over two tunings | seconds until all are in step, before and after |
| --- | --- | --- | --- |
| none | 3,980 | 3,960 | 1; 1 |
| 0.2 s | 16,500 | 6,100 to 6,500 | 4; 4 |
| 0.4 s | 32,300 | 4,400 to 6,700 | 9; 8 to 9 |
| 0.8 s | 76,200 | 4,700 | 17; 15 to 16 |

So a restart on slow disks got no shorter. A new generation stops its ledger for five round trips, and each of those may wait for four commits.

## A start
The answers to the greetings now also confirm the plan and stand for the first read of the drains. Eject stations are pinged only when few witnesses are lacking, and back off when they ask to be vouched for.
**A start still costs the square of the induct stations:** one greeting and one request for ballots for each pair. We designed a survey, in which one station asks all and tells all, and did not build it.
The plan is confirmed by hearing witnesses at first hand. With a survey, one revoked station could confirm an old plan, and its old tokens, to a station on an old disk.

## What failed
- **Backing off from the first repeat.** On a link that loses 60%, a replica then had too few tries to be let in. Lateness is measured anyway, so the back-off now begins after a second.
- **One round trip for a round's stragglers.** With 20% loss and up to 100 ms of delay, 60 restarts took 94 generations, where the test allows 75. A straggler needs the time of several repeats, and gets five round trips.
- **An estimate that halves with each shorter sample.** Only some messages wait for a sync, so with commits of 50 ms it sent more rows than the old code.

The shifted histories also showed an older bug. The three waits for a replica that is to be let in could add up to 2.4 s, and a client then got 503. They now share one bound.
