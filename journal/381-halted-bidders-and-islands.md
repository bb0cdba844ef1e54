# 381. Bidders that are halted at a dock, and advice among islands

## merge.toml: parcels unclaimed for the whole stop
Its allocation p99 had gone from under a second to 111 s. On seed 1, 283 of the 600 robots stood at docks when the fleet was stopped, and none of them bid.
A vehicle that is halted at a belt says that it can't lift, so that it stops asking for a parcel, and the robot took that for a fault. Several stations then got no bids at all, while 68 robots elsewhere had room.
The rule is old. We did not find which change made it show.

Such a robot now bids like any halted one, and its station still doesn't count it as supply. The first 150 s of seed 1 then have an allocation p99 of 0.22 s.

## poor-radio.toml: the short walls again
On seed 14200 belt wait p99 was 15.0 s, where 2a90ffed has 9.9 s with the same mean of 1.1 s. Nearly all the long waits were at two busy stations of the short walls, each of which stayed short for half a minute.
Only a third of the advice was taken there. Advising only robots whose lease has lately been heard made that over half. But a robot still relied on advice whenever it had lately heard its station, and then seldom looked round.

| seed 14200, parcels of seconds 120 to 215 | mean | p99 |
| --- | --- | --- |
| 2a90ffed | 1.63 s | about 11 s |
| driving a fifth as dear, which was our first guess | 1.92 | 21.1 |
| no advice, and settings like 2a90ffed's | 1.30 | 11.6 |
| robots always look round, and loaded ones need a margin of 0.3 | 1.33 | 12.8 |
| **the same, only while a near station is out of reach** | 1.63 | 17.3 |

We chose the last, since it leaves a connected fleet alone. On seed 2, cut to 240 s, it gave 14.0 s against 17.1 s, and a mean of 1.45 against 1.78 s. 2a90ffed has 13.6 s over seeds 1 and 2.
Dearer driving and wider margins gave 20.5 s there, and no advice 22.6 s. Each p99 is that of one or two episodes, so **the tail may still be worse than 2a90ffed's.**

## A lone bridge whose clock is ahead
These changes shifted a test's history into a breach of promise 3. A robot whose logical clock was ahead became the only link between two islands. Its neighbours follow only after three frames in a row, which took 0.8 s at the pace of beacons.
The jump then needed 1.5 s to cross the group. A node with no neighbours now hurries when it hears a clock that is behind, and the first step took 0.2 to 0.3 s on four seeds. The crossing is as slow as it was.
