# 12. Fresh messages without clocks, and a dock that doesn't idle

## Replay
Dock and wire messages must not be replayable, across restarts and lost disks, with wall clocks an hour apart.
Timestamps need the clocks, and counters need the disk. DTLS needs neither, but node logic is pure and seeded, and
a robot would shake hands at every dock. So the receiver hands out a random ticket (`channel.py`): 45 bytes a
message, and one more round trip at first contact. A ticket is bound to one life of the sender, which gave the
ledger its fencing for nothing. Without that, spin finds a broken promise (`NO_FENCE`).

A unit test found a hole in the first version. A sender repeats a message when it is challenged, and a replayed
packet provokes a challenge. So an eavesdropper could make a living sender say again any of its last 64 messages,
however old. Now only those of the last second are repeated, and every message is safe to hear twice.

## When the belt says no
It doesn't say whether the robot has gone or the dock is blocked by one that stopped in it. Dropping the robot at
once leaves the dock idle for up to a second after it is clear, and offers the parcel anew for every robot, every
second. Holding on to the robot lets one dead robot block the living. So each robot gets 50 ms while others wait,
and once all have failed, one at a time gets 0.9 s, with a try every 10 ms. With five robots and a dock blocked
for 10 s, loading starts within 11 ms of its clearing and the parcel is offered fewer than 20 times
(`tests/induct/test_bay.py`).

## The robot's hot path
A step that brings only radio frames calls the bidder and compares a goal and a timer: 0.14 µs with a bidder
that does nothing, of which that bidder is 0.06 (`timeit`, best of five).
