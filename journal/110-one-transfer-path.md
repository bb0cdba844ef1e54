# 110. One transfer path

## The problem
The test bed moved a parcel in one step, with no commit before it. A site asks the vehicle to hold still, commits the carrier, and only then orders a lift that takes seconds.
That protocol lived in the drivers, beside sockets and threads, and only a third of the fuzzer's seeds ran it, through fake sockets that took no virtual time.
So every published figure was of another system. A station also blocked for up to 0.25 s at each first question to a vehicle.

## The design
`skerry/transfer/` has both ends as pure logic, and the station's states as two tables. The signals keep their bytes, and travel over the node's own dock link.
`hand_over`, `take` and `confirm` say False until the answer has come, and each answer wakes the node.

The hardware is a `Gate` (is it clear, open it, has the parcel passed), a `Conveyor` (a gate that also admits, scans and diverts) and the `Chassis`. Each sensor may answer None.
One emulated chassis and one emulated conveyor serve the simulator and real runs, and differ only in how a call reaches the world.

| choice | why | the alternative |
| --- | --- | --- |
| A reply is only noted, and the next signal goes out when the station calls again. | A vehicle is never held for an award that has been given up. | Answering a `Ticket` at once saves no time, since the node steps straight after. |
| An award outlasts its 50 ms while the first answer is awaited, up to 0.25 s. | That is as long as the station used to block. | Without it, a disk that syncs in 60 ms would lose each first award. Reasoned, not measured. |
| The vehicle says `Ended` unasked, and the station repeats `Go` every 0.25 s during a lift. | About 25 signals in a lift of 3 s. | Asking at each poll took 120. |
| The emulated chassis reports on events, and is told only a new aim. | A standing robot costs nothing. | The earlier emulation polled each robot twice a second, and a real chassis is polled 20 times. |
| Signals reach a vehicle at any distance. | The shipped UDP dock link does, and it is what tells a station about a vehicle that was pushed clear. | A short link is still tested, in `tests/runtime/`. |
| A sensor counts only if it read "not passed" after the order, or the vehicle agrees. | With an old belt file, the parcel may have left with another robot. | |
| No result is ever "not moved". | A scanner that shows the parcel does not stop a late `Go`. | |
| Scenarios have every sensor, and the seeds that aim at transfers draw them. | Without sensors a long crash in a lift ends `unconfirmed`, which the older scenarios' checks don't expect. | A healthy transfer takes the same steps either way. |

With no clock, the vehicle times a commit by the gap to its next step, which it asks for at once.

## What it costs
On virtual time, with the commits just before and after, both on signed plans. Each pair ran side by side on a busy machine, so the CPU figures are rough.
real-peak.toml was cut to 150 s, with 60 s of warm-up and 30 s to drain. Belt wait ends as the lift begins. Each cell has seeds 1, 2 and 3, and no run broke a promise.

| | one step | the site's path |
| --- | --- | --- |
| small, belt wait p50 | 0.00, 2.12, 0.00 s | 0.01, 2.12, 0.01 s |
| small, belt wait max | 15.2, 17.3, 23.8 s | 14.8, 16.2, 6.8 s |
| small, CPU | 4.2, 4.6, 5.1 s | 6.0, 7.2, 7.3 s |
| real-peak, belt wait p50 | 0.00 s in each | 0.01 s in each |
| real-peak, belt wait p99 | 7.36, 4.65, 5.12 s | 7.47, 5.39, 5.98 s |
| real-peak, belt wait max | 8.9, 4.7, 5.6 s | 8.6, 7.8, 11.9 s |
| real-peak, allocation p99 | 0.33, 0.39, 0.32 s | 0.35, 0.52, 0.41 s |
| real-peak, bytes a robot sends each second | 638, 566, 576 | 647, 584, 582 |
| real-peak, CPU | 221, 243, 270 s | 262, 273, 278 s |

Virtual time has no cost for a sync, and a loading has four or five in a row, so a real run will wait longer.
On a small site an induct station's turns are the largest part of the profile, and it takes one every 50 ms during a lift. That was left as it is.

## What the old test bed had hidden
- A halted robot was loaded and unloaded in an emergency stop, which no vehicle does. With that gone, a station that heard no robot listed its withheld parcels in a fleet that had long stood still.
  Word of a stop from any robot now puts that off.
- For the same reason more parcels are auctioned in the frozen crowd that gets a new radio key, and 2 seeds of 24 then broke promise 3, against none before.
  The views showed why: a robot that lacks the key can't ask for a bid that it has missed. For 5 s after a node gets a new key, its records now ride on six more of its frames, in place of one or none.
  Over 36 seeds the longest disagreement fell from 3.9 s to 1.0 s, and its mean from 0.95 s to 0.53 s. No other values were tried.
- A robot counted `handling_s` twice in its bids during a drop, since its deck keeps the label until the drop has ended.
- A belt whose file could not be written asked its vehicle to hold still 70 times a second.

## What failed, and wrong guesses
- I expected the handshake to flood each award by radio. It does not, since the auctioneer keeps an award untold for 50 ms.
- The conveyor was first opened after the belt's write. A crash between the two gave a pickup with no token. It is now opened first, and a start repeats `open` and `close`.
- A failing lift began again at once, and starved another that had been ordered at the same dock. It now waits 0.1 s.
- "Who chose the carrier" was read at the lift's start, by when the carrier has heard that the parcel is gone. The share "already in a berth" rose from 34% to 66% in one seed. Read at the award, it is 41%.
- For the crowd with a new key, robots that lack it were given a quarter of their share of the air. That cleared both failures in the 12 seeds that I tuned on, but 1 of 24 fresh seeds failed with it and without. It was dropped, as was suppressing whole-plan broadcasts. Both aimed at a faster key, which was not the cause.
