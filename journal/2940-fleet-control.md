# Fleet control: an order is a service state, and a pause is a halt

## The problem

A hub's engineer found no way to stop the fleet or to send a vehicle to a workshop. A pause has to reach 600 robots in 2 s with no server,
outlast restarts, have one result when two orders cross, and give no parcel up. A fleet with no order must send what it sent before.

## Where an order is kept

| option | verdict |
| --- | --- |
| In the signed plan | It has one order of versions and already spreads by radio. But it needs `plan.key`, which no console has, and 57 kB would have to reach each robot for one bit. |
| One record with all orders, changed by read-modify-write | One version to compare by radio. But the drains' register is no Paxos: when three writes race, one that was acknowledged can be lost from the record. That was found on paper, so it was never built. |
| One `ServiceState` for each subject (chosen) | The quorum write, the stamps against late copies and the ring are those of drains, unchanged. A place's subject is a hash of its name. A dispatch is a drain with a spot, so stations stop loading that robot with no new code. |

The spot adds one byte to each service state on the wire and on disks, since msgspec leaves no field out of an array. Radio frames and reports are unchanged while no order is in force:
24 seeds of `benchmarks/history_digests.py` gave the same digests before and after.

## How it travels

The auction's gossip belongs to one strategy, and its records expire. So orders have frames of their own. They begin with the mark of the plans' exchange, which already takes such frames off a robot's routine path, so a routine step costs nothing more.
A repeat is put off when a neighbour has just said the same. The end of an order is repeated for only 8 s, since a robot that has missed it goes on announcing the order, and is answered.

At first, news went out twice whatever the neighbours said, and repeats could be put off for ever. On real-peak's seed 1, the last connected robot heard after 0.78 s. On seed 2, one had not heard after 10 s.
The likely cause was a lossy link to a neighbour whose repeats were put off. Now news goes out eight times in about 1.3 s, and each node repeats a pause at least every 4 s. The two changes were measured together.

`benchmarks/pause.py NAME --at 25 --for 10`, with 600 robots:

| scenario and seed | connected robots | a pause: median, last | a resume: last | robots in islands that missed the whole pause |
| --- | --- | --- | --- | --- |
| real-peak, 2 | 573 | 0.04 s, 0.42 s | 0.18 s | 5 |
| solid-peak, 3 | 573 | 0.04 s, 0.36 s | 0.34 s | 7 |
| poor-radio, 4 | 486 | 0.06 s, 1.12 s | 0.82 s | 30 |

On poor-radio, the last robot in an island heard the resume after 147 s, and all 118 parcels were delivered. A pause freezes the islands, so a robot that is idle in one may never hear it. That is why the commands name who has not heard.

## How a robot stops

The first idea was a job, "stand here". But the navigators take a standing neighbour for dead after some seconds, the bidder would go on promising arrivals, and a vehicle would still agree to transfers.
All of that was already right for an emergency stop. So `PausedChassis` takes the vehicle's goal away, and reports it as halted. A pilot sees only a route that has ended, so grants and speed limits need nothing new.

## The stations' clocks

An emergency stop is added to a trip only up to `standstill_max_s`, since a robot's word causes it. A pause is the stations' own record, so it needs no limit.
Shifting each timer by the tick would drift, since ticks are capped. So each paused tick extends a lease to a whole trip from anywhere, as a restart does.

A paused place holds every carrier's lease, and not only those near it. Narrowing that by reports was rejected: a carrier that drives into an island and then into the place is last seen far away, driving, exactly like a dead one.

## What the checker doesn't know

Promise 7's checker counts a paused robot as a long stand, since a history has no record of orders. The test under load therefore asks only that every long stand ends within 60 s of the last resume.
