# 76. A split of the wire costs time

## The problem
Six induct stations were parted three from three for eight minutes, with real processes and the shipped settings. No ledger could commit, so no
unloading was cleared. All four robots ended in the reject lane, and their four parcels read `carrier_lost`, though every chute worked. Three timers could do such harm:

| timer | what it did in a split |
| --- | --- |
| The eject station's patience for a clearance, 420 s | Turned the carrier away. |
| The silence of an eject station, 278 s | Ran for one on the far side, because stations on the near side answered. The outcome was committed when the wire healed. |
| The absence of a carrier, 270 s | Ran too, with the same effect. |

The checker allowed all three, and the fuzzer could cut off only single stations.

## What was chosen
**The eject station's patience is gone**, with its setting and its table of how long each robot had been held. The carrier waits, and gives up the berth after each
turn of 5 s as it did before. The one limit is its battery. It says when it has only 3% beyond what it takes to plug in at the nearest charger, and is then turned away
after six requests for a clearance have gone unanswered. The station does that, not the robot, since only it can tell a stalled ledger from a long queue.
The first version left out the time to plug in, and the test's robot ran flat on the charger's cell.

**The sequencer's patience runs only while the ledger can commit.** These ways of knowing were weighed, by reading:

| way | verdict |
| --- | --- |
| Somebody on the wire answers, as before | True on both sides of a split. |
| The failure detector | It suspects only a station that has been asked something, and a waiting ledger asks nothing. A replica that can't recover answers it too. |
| A read | It needs three of six, so it succeeds in each half. |
| Committing the unchanged head again | Chosen. It is the very question, and writes to no disk. It is done once a second, and only while a parcel is late or its eject station is silent. |

**After a stall the patience starts again; it is not resumed.** Resuming adds two silences across a time in which the eject station may have been back, which was seed 845073
([74](74-twenty-thousand-seeds.md)). A pause of the sequencer is such a time too. The price is the one that entry named: a wire that keeps failing puts the outcome off. That is now
what is promised. A stall is 2.5 s. By calculation, a much shorter one would let 20% loss start the count again for ever.
What a station knows of a silence still withholds parcels and marks them overdue, since neither is final.

## The checker and the fuzzer
A ledger that can't commit no longer excuses `carrier_lost`, and time without a commit quorum no longer counts towards an eject station's being gone. One excuse is new: a low battery,
by the charge that the world records with the drop. A quarter of the fuzzer's cases that neither change the site nor lose a station now split the wire into halves, for up to 120 s.

| | before | after |
| --- | --- | --- |
| The eight minutes above: parcels rejected, of 11 | 4 | 0 |
| The last outcome came, after the healing | 208 s | 38 s |

Planted again, patience that runs through a split fails 2 of the first 50 seeds, and turning away a robot that could wait fails 9. [77](77-needless-refusals.md) has the campaigns.

## Still weak
- A stall of under 3.5 s can go unnoticed, and so can a cut of a station that has no mirror. Either could hide an eject station's brief return.
- A long wait makes it likelier that the eject station crashes with a request outstanding. If the carrier stops too, the outcome is `unconfirmed`.
- A robot looks at its battery only in its turn in the berth. In a very long line it can run flat between two turns.
