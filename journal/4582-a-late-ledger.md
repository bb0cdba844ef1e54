# 4582. What a late ledger costs

**When disks or chutes were late, the wire carried 3 to 25 times its usual messages. It now carries 1.3 to 6 times.** This is the stations' part of [bug 730](bugs/730-too-few-processors.md). No rule of the ledger's safety has changed: each cure only leaves a message out, or waits longer.

## How it was measured
A simulated site of 28 induct and 300 eject stations saves 4.4 parcels a second. For 30 s its syncs, or its round trips to chutes, take a log-normal time with the given mean. Each cell is one run: the messages on the wire in the last 10 s of that, where a prompt site sends about 5,000. Syncs rise little with lateness, since writes share them.

| | before | after |
| --- | --- | --- |
| syncs of 0.15 s | 14,000 | 6,700 |
| syncs of 1 s | 31,600 | 15,800 |
| chutes 2 s late | 40,000 | 13,800 |
| chutes 6 s late | 125,000 | 30,900 |

The middle two rows' "before" already had the first three changes of [4581](4581-less-to-do-for-a-station.md). So **a late ledger still sends more than a prompt one.**

## The causes
1. **Repeats piled up behind the sender's own sync,** left together, and were all answered. A message is now dropped while an equal one waits at the gate. Pings and hints of load are not, since each copy counts.
2. **The measured round trip collapsed after every sync.** The answers that a sync lets go come together, the youngest last, and each shorter sample took a quarter off. Only a round trip that began after the last sample does that now.
3. **Every mirror did the owner's work again.** A chute asks all six replicas after 0.1 s, and each had the same permit or receipt committed. A mirror now ignores that for three round trips, which on a prompt site is no time.
4. **A chute that answered after 0.5 s was called ten times a second.** Packets to and from chutes now carry stamps too, which 0.5.0 ignores. While most chutes are late, a question is given two round trips, and counts for the same 4 s of silence. The first 4 s of a silence have two calls a second, which the allowance of 8 s covers.
5. **A question that had once been relayed by the mirrors was relayed for good,** since their answer came last.
6. **A checkpoint was repeated every 50 ms,** though no commit waits for it. It backs off to a second.
7. **After every disk had hung for 24 s, ledgers replaced the mirrors that came back a second later than the rest.** That made 140 generations. After a silence in which nothing could commit, the rest get 3 s. The test's eight stations now form none, where they formed 41.
8. **A late start fell back on pings and reads of drains,** because no greeting had been answered for 2 s. The exchanges of tickets now count as headway, and chutes' drains are not read before there is a ledger.

The second cure showed an old fault. A station that had restarted took the echo of its earlier clock for a round trip of seconds.

## A hall on one core
As real processes, with its disks in memory, the hall of `tests/process/test_few_processors.py` saved all 134 tasks on one core, in one run.

Its twin on virtual time still fails. It prices a packet at 800 µs, so even a prompt start takes about 33 s of its processors. The timed run of 4581 gives about 460 µs, and at that price it passes. The price has not been changed.

## What is left
- A chute whose permit does not come asks six replicas or more every second. That is most of what a stalled site sends.
- Chutes that are 6 s late are taken for silent, and every induct station is told, and then asks them too.
- A site's start still takes an exchange between every two induct stations.
