# 240. Carriers that charge, crowds at full chutes, and docks that load nothing

## A carrier in a charger's queue (bug 765)
In seed 560020088 a carrier was sent on, queued for 28 s at a charger, and was taken for lost. Its timer allowed a quarter of a charge, and nothing at all if it had only been told to wait at its own chute.

| option | verdict |
| --- | --- |
| Allow every carrier that was sent on a whole queue. | It needs no message, but a dead one would keep its task open for half an hour. |
| The carrier gives its chute notice, as before it goes to ask about its task. | A chute's restart forgets that, and the next chute never knew it. It is kept only for when the ledger doesn't answer. |
| **The carrier says that it may have to charge, and the ledger commits that with the heading.** | Chosen. On Hallbrook it concerns robots with under about a tenth of their charge. |

## A crowd at a full chute (promise 8 in season.toml)
The history was gone, so we made a strip of Hallbrook with 64 solid robots, 1,250 parcels an hour for one destination, and three chutes that hold 30. Its first run broke promise 8 in the same way, 14 times.
While two chutes are full, the third gets twice what it can take, and 20 to 30 carriers gather. When it fills too, it can send on only the one in its berth, and the crowd hinders even that.

| 600 s, seeds 13102 to 13104 | kept over a minute | long stands | jams left | delivered |
| --- | --- | --- | --- | --- |
| before, `central` | 10 | 8 | 343 | 426 |
| a carrier with no place in the line asks the way 20 to 45 m off, `central` | 1 | 0 | 64 | 465 |
| also, robots tell each other that a chute is full, and the hearer asks at the nearest chute; the auction, with more chutes to ask at | 0 | 0 | 29 | 457 |

Our first try had robots ask next door, 12 s after they had queued. It changed nothing (20 breaks): robots in the jam never reached the line, so their time never began.
The one break of the second row had a place all along. The last 15 m, a line of seven and the way out take a minute by themselves, and only earlier news can mend that. `central` has no such news.
The question names the robot's chute in a field of its own. Listing that chute as silent would have been simpler, but would have sent parcels to their overflow for a mere crowd.

## Docks that load nothing (bugs 840 and 842)
Both had one cause: a claim kept its robot at a dock for ever. In 840 the robot was mute, stood in a line, and had missed that its parcel was gone. In 842 its parcel lay behind an oversize head whose only capable robot was flat.
The robot can't tell those apart, so one rule covers both: after two minutes it goes where there is other work. In 842 that claim had also put off giving the head up, though its robot could not take the head.

## News that is lost (bug 841)
After a restart each message needs a handshake, so a wire that loses a fifth loses half of them. All six copies went. The news is now answered, and repeated until it is. That takes two messages a station, where it took three.

## A needless 503 that was needed
In seed 500016026 a lone station waited for an eject station on a new disk, as it must. The checker took an operator's confirmation from two starts earlier for still valid.
Seeds 500000015 and 500012323 already passed before that was mended, so we can't say whether they had the same cause.

## A restart for a new plan in a loading
We meant to put the restart off until the hold had lapsed. But a vehicle with no sensor doubts every unused hold that it finds in its file, lapsed or not. The process outlives such a restart, so it now remembers which holds it has not used.

## Why oversize parcels waited
At full size, on seed 13100, their p99 was 43.0 s against the others' 22.5 s. Traces on a strip with 105 robots showed two faults. A capable robot allowed 5 s for joining the line in its own time but not in others', so it left a parcel to one that was farther off.
And the robots that kept the line clear stopped 5 s from the dock, where there is no parking, and milled about before its entrance.
Mending both took the strip's p99 from 55 to 31 s, and the others' went from 18 to 22 s (seed 13107, about 70 oversize parcels). We did not measure them apart. An outbidding margin of 6 s for such parcels, in place of 24 s, gained nothing.
