# 430. Six and sixteen halls on many machines, with bids ahead and flat gossip

## The questions
Six halls take about 22 cores and 70 GB on one machine ([262](262-six-halls-on-one-machine.md)), so sixteen don't fit on it. Two questions need more machines.

1. Do 9,600 robots keep every promise, with an allocation p99 within 1.5 s, on 120 cores? Each robot hears of every parcel, so we expect about 100 cores. 20 machines of 8 cores would be about two thirds busy, and that is the smallest cluster worth trying.
2. Do six halls keep every promise, with an allocation p99 within 1.5 s, while one machine loses power and returns? That needs a real loss of unsynced writes. Six machines are the fewest that give a ledger all its replicas.

## First runs of sixteen halls, at 099d8e6a
On 20 machines (seed 14500) every core was busy within 30 s, and a fifth of the tasks were refused. We stopped it. The tunnels and the virtual machines' own daemons take about 1.3 cores of each machine's 8.

On 36 machines (seed 14501) it took 200 cores, and 248 of 12,865 tasks were refused. Three causes showed, and none can be seen on one machine.

1. **All the refusals were on machines 0 and 2,** which are two of the three that record the floor's groups. That search ran on a thread. Since it has been compiled ([176](176-a-cheaper-simulator.md)), it holds the interpreter's lock, so it stopped those world servers for most of each tick. It now has a process of its own.
2. **The induct stations rose from 25 to 53 cores as the first parcels arrived.** Chutes asked for their drains at 20 a second, which takes 4,800 of them four minutes. Each whose first parcel came sooner cost a read of its own, with a message to all 640 stations. Now all ask within 20 s.
3. **The checker had not ended after 150 s.** For one 503 it went over all stations once for each station and each replica. It now skips those that never restarted.

The next question is whether the fleet holds once these are mended, and why its frames grew from 150 to 820 bytes. That run counts each part of a frame, and tries three variants of gossip for 25 s each. It has 40 machines, as the last version's run had.

## The second run, at 4472371b (seed 14502)
It refused 19 tasks and took 191 cores. Allocation p99 was 20 s, and promises 3 and 4 broke 68 and 2,614 times. Two machines waited for their hosts for 35% and 48% of the time, and the worst belts were theirs.

A node sent 12 kB a second, and learned 106 records in that time. Summaries were 4.5 kB, and their answers about 3 kB. Nine nodes in ten were relays, since this floor's robots are spread thinly.

| seconds | gossip | bytes a frame | allocation p90, p99 |
| --- | --- | --- | --- |
| 150 to 175 | as it was | 485 | 5.6, 8.8 s |
| 175 to 200 | at least 0.6 s between two questions | 317 | 3.7, 7.2 s |
| 200 to 225 | naps of at least 20 ms, and 120 ms if quiet | 603 | 10.0, 19.5 s |
| 225 to 250 | no answer has a bucket that has just changed | 698 | 13.9 s, infinite |

We had guessed that longer naps would save processors and so time. They only made the neighbours differ more. The last row mostly shows that the fleet had not recovered from them.
So nodes of a large site now ask less often, in proportion to its stations. Answers that name only the records that differ would save more, but need another exchange, and were not built.

## Six halls with a power loss, on nine machines (seed 14503)
One machine lost its power at 250 s, and was back at 285 s. Before and long after, allocation p99 was 1.1 to 3.3 s by the span, on 34 cores. While it was away it was 2.2 to 6.2 s.

The return is what costs. The induct stations rose from 8 to 29 cores for 25 s, and allocation p99 to 16 s. Four requests got a needless 503.
A short run on ten machines (seed 14504) counted the wire's messages. They rose from 7,000 to 37,000 a second. Those were ledgers moving back to their mirrors, and restarted chutes reading their drains for the carriers that waited there. Neither was changed.

The checker took minutes over that run's 26 refusals. It now sweeps over the outages once, and looks at stations outside a ledger only where they could change the verdict. That takes 22 s.

## The last question
Both runs had machines that were four fifths busy, on which a hop took 30 ms and more. Do the promises hold when the machines have slack? That takes 60 machines for sixteen halls and 16 for six.
Before each run we load every machine for ten seconds, and replace any that loses over a tenth of that time to its host.

None had to be replaced. These ran at daf8ec38, once each, with `--drain 20`, and neither broke a promise or refused a task.

| | machines, and how busy | cores | belt wait p99 (dock bound) | allocation p99; of those that a robot heard of |
| --- | --- | --- | --- | --- |
| sixteen-halls, seed 14510 | 60, about 55% | 149: robots 69, stations 23, the test bed 57 | 6.1 s (5.5) | 0.99; 1.15 s |
| six-halls, seed 14511, with one machine off from about 257 to 282 s | 16 | 36 | 17.4 s (11.3) | 0.69; 1.01 s |

Several things changed at once since the second run: more machines, quieter hosts, fewer questions, and [the rebalancing](380-what-stations-believed.md). We can't say what each gained.
A frame has 125 bytes where it had 485. The test bed's share grows with the machines, since each has the whole world and most frames cross to several others.
