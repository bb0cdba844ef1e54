# 3161. Solid robots on several machines

## The problem
[Each machine decides only for its own nodes](52-machines.md), which is enough while robots pass through each other. A cell, a berth, a charger, a chute's level and the air are all contended by robots of different machines, so `--machines` refused them, and with them three-seasons.toml.

## The options
| way | verdict |
| --- | --- |
| Each machine holds the cells of one region. | Not built. Robots roam, so their calls would cross the network anyway, and a lost machine would take its cells with it. |
| Each machine models the whole air, or a strip of it, for its own hearers. | Not built. Two hearers of one collision would have independent luck if they ran on different machines, which is kinder to a flood. |
| One machine holds the floor, and runs its share of the nodes too. | Not built. Its test bed takes 3 cores, and its nodes could never be lost. |
| **One machine holds the floor and the air, and runs no nodes.** | Built. The models are those of a lone machine, and every machine of the fleet can be lost. |

The others send their nodes' calls and frames over TCP. A frame reaches the air after the model has passed its time. It contends as soon as it can, at its sender's random phase, and is still due by when it was sent. So the network shows as lag.

**The price** is that the run ends with the floor machine, and that a machine which is cut off from it for 10 s gives up. The air and the world server are still one process each.
For 3,300 robots they took 0.5 to 0.9 cores and 0.6 cores. nine-seasons.toml would need three times that, so we did not run it.

## On loopback
Each of these is one run of 30 robots on a floor machine and three or four more. All delivered every parcel, and broke no promise.

| floor | fault |
| --- | --- |
| solid robots, shared air, batteries, chutes that fill | a machine is killed, and its command is run again after 25 s |
| the same | no machine hears another for 6 s |
| robots that pass through each other, with batteries, a swap time and chutes that fill | a machine is killed, and comes back with an empty disk |
| vehicles with scanners | a machine is paused for 15 s |

In an earlier run of the first row we edited the code meanwhile, so the machine was not let back in. Three of its parcels were still open at the end, against promise 1.

## The question for many machines
Does three-seasons.toml keep its promises when one machine loses power at peak and returns, with a belt wait p99 of 60 s at the other stations and an allocation p99 of 1.5 s?
One machine can't lose a part of its power, and three seasons fill all 32 of its cores. We used a floor machine and eight more, so that every ledger has six hosts and each machine is about half busy.

They were virtual machines of 8 cores (AMD EPYC), joined by tunnels with an MTU of 9,000 bytes and a round trip of 2 ms. Their processors and networks vary in speed, and the tunnels use the same cores.
Each ran `skerry run scenarios/three-seasons.toml --seed 316101 --drain 150 --machines ... --place N --key-file KEY`. Machine 4 lost power at about second 450, and its command was run again 30 s later. Its nodes were away for about a minute.
`python benchmarks/machine_faults.py DIR` gives the belt wait at the 104 stations that stayed up.

| | 7285996d | fa3285f5, where a rush no longer ends the rules of waves |
| --- | --- | --- |
| the others' belt wait p99 | 48.6 s | 48.0 s |
| **allocation p99** | **10.5 s** | **7.1 s** |
| the same for tasks from before the loss | 4.5 s | 4.6 s |
| **breaches of promises 3, 4 and 8** | **485, 962, 1** | **326, 794, 0** |
| refusals; of them at the other stations | 96; 1 | 85; 0 |
| overlaps; long stands | 0; 0 | 0; 0 |
| tasks still on their way when the drain was cut short | 156 | 133 |
| cores | 39.3 | 36.3 |
| lag p99 | 96 ms | 72 ms |

**So the belt wait is met, and the allocation and the promises are missed.** We see three causes.

1. **Spells of flooding, with no machine lost.** The fleet sends about 45,000 frames a second, and for 20 to 40 s at a time 60,000 to 100,000. The hosts took up to 36% of the floor machine's processors, mostly in those spells, and a stall there stops the whole air. We did not find out which comes first.
2. **Parcels with nowhere to go.** A destination's eight chutes are 112 apart, and stations are dealt out in turn, so with eight machines all of them share one. An eighth of the parcels had no chute for that minute. Without those and the lost stations' own, the second run's p99 is still 6.5 s.
3. **The return.** When 540 nodes came back at once, the frames rose to 115,000 a second, and the robots from 17 to 31 cores. That lasted for the 35 s that were left of the load.

The breach of promise 8 was a carrier that stayed near a full chute from the moment of the loss, and delivered 106 s later. It was not traced.

## A wrong guess
A hop takes about 7 ms here, and 3 ms on one machine. We guessed that a writer's fixed wait of 0.7 s for its wave was then too short, and brought the floods. We ran the first 120 s on nine such machines, with seed 316103, and measured from second 40.

| | allocation p99 | cores | lag p99 | promises broken |
| --- | --- | --- | --- | --- |
| fa3285f5 | 1.00 s | 25.6 | 21 ms | none |
| a wait of up to 1.3 s, by the writer's depth and round trip (4fa4b1b3, not kept) | 0.98 s | 26.4 | 21 ms | none |

The wait makes no difference. And while the hosts take little, several machines do about as well as one, which had 1.03 s for a whole run.

Collisions took 30% of the arrivals in both. In simulations of seconds 20 to 60 they took 36%, and 28% with `delay_ms = 7`, in which the fleet sent 42,000 frames a second and not 33,000. So a slower hop spreads frames out, and brings more of them.
