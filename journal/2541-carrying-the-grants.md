# How beacons, requests and grants travel

## The problem

Every strategy needs traffic's frames, and other sites must pay nothing for them. A robot already sends four frames a second or more, and waking is most of what a node costs.

## Where the port lies

| option | for | against |
| --- | --- | --- |
| In the transceiver, under the frame's own tag | one tag a frame | `central` and plugins have no transceiver. Eject stations would need the auction's key, and would join islands' clocks by answering greetings. |
| Frames of its own | simplest | 2.6 more frames a second for each robot, each with 60 bytes of overhead and a turn on the air |
| **A wrapper round the `Radio` port** | every strategy has it, and no other code changes | a second tag, and a copy of each frame that a beacon rides on |

The wrapper has its own key, which is derived from the radio's. Eject stations get only that one. It needs no greeting, since the protocol is safe against replays, and so the same frames serve at docks.
Its clock is the latest that it has heard, so docks set it too. Nodes on sites with scanners are subclasses that strip the wrapper (`runtime/traffic_nodes.py`).

## Waking

A traffic frame copies the strategy's digest, so it wakes nobody who agrees with its sender. A station therefore reads its radio every 80 ms while robots ask nearby, and an eject station naps for 200 ms otherwise.
A robot looks for its answer 110 ms after it has asked, and asks again if there is none.

These figures are from `sim`, on solid-overload.toml with scanners and shared air, over its first 12 to 70 s.

| figure | value |
| --- | --- |
| beacons of a robot that ride, and that go alone | 2.6 and 1.4 a second |
| from a request until the robot has an answer: p50, p90, p99 | 0.06, 0.32 and 0.82 s at first; 0.10, 0.22 and 0.75 s with the repeat |
| requests that ended in a grant which was used; that got no answer in 0.5 s | 79%; 4% |
| the same with poor-radio.toml's radio | 59%; 15% |
| steps of an eject station | 11 a second |
| all stations' work for traffic, with 600 robots | 0.28 cores |

Without eject radios, half of the robots had their plan confirmed after 70 s, against all within 3 s. The others were still crawling towards an induct station's range.
Neighbours can't confirm a plan: a robot that has answered a roll call could restart with an old disk, and be confirmed by one that has yet to answer.

## Plans

Entry 2240 has a plan between, in which everybody creeps at the crossings that change. But a change anywhere can reverse a lane, and a creep is no protection head on.
So the first plan has the whole change and *crawls*: it gives no rights anywhere, and limits every vehicle to the speed against a lane. `successor` sets that by itself, so no command can forget it.
The first keeper calls the roll, and its signed answer to `skerry plan apply` is the proof on which the second plan is made. Crawling only near the change would be faster, and was not built.
