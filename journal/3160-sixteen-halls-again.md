# 3160. Sixteen halls, since gossip has had waves

## The question
Does sixteen-halls.toml, with 9,600 robots, now allocate within 1.5 s at p99, on 120 cores, with no promise broken?
Its last run gave 2.9 s and 195 cores, and broke promise 4. Six halls now take 18.6 cores on one machine, but a robot's cost and a flood's time both grow with the floor.
The fleet needs about 175 GB, so no run on 32 cores can answer. We used 32 machines of 8 cores, as that run did, since fewer could not measure its 195 cores.

After the first run we asked two more. Does the next version of gossip do better? And does a writer that is far from the root do better if it waits longer for its wave?

## The runs
The machines were virtual (AMD EPYC), and joined by tunnels with an MTU of 1,500 bytes and a round trip of 2 ms. Their processors varied in speed by a factor of two, their networks vary too, and the tunnels use the same cores.
Each ran `skerry run scenarios/sixteen-halls.toml --seed 316001 --drain 150 --machines ... --place N --key-file KEY`. The third run drained for only 10 s. The second and third had the same machines.

| | a32d9c24 | 430dbb95 | the same with a wait of up to 1.3 s (2868d589, not kept) |
| --- | --- | --- | --- |
| cores | 120 | **116** | 120 |
| **allocation p99** | 7.2 s | **5.9 s** | 6.9 s |
| **breaches of promises 3 and 4** | 200, 914 | **57, 558** | 273, 790 |
| belt wait p99, with a dock bound of 6.4 s | 9.2 s | 12.5 s | 9.1 s |
| refusals | 0 | 0 | 0 |
| lag p99 | 300 ms | 273 ms | 330 ms |
| clocks agree to | 306 ms | 32 ms | 46 ms |
| the most that a host took of one machine's processors | 46% | 32% | 24% |

**So the cores are met, and the allocation and the promises are missed.** The allocation is worse than the 2.9 s from before waves. The first run delivered all 12,855 parcels, and the second had one on its way when it was cut short.
Of the 116 cores, robots took 50.5, induct stations 27.5, eject stations 2.7, and the test bed 35.6.

## What the runs show
- **The fleet gets dearer at a constant load.** In the second run it sent 113,000 to 163,000 frames a second up to second 180, and about 225,000 from then on. Robots' bytes rose from 26 to about 60 MB a second, and their cores from 42 to 59.
  All three runs reached that level between seconds 160 and 200, whichever machines were short of processors. So the hosts are probably not the whole cause. We did not find what begins it.
- **Even before that it is too slow.** In the second run's best 20 s, the slowest allocation took 1.7 s.
- **A slow claim reaches half of the nodes in about 1 s, 98% in 2 to 3 s, and the last in 5 to 11 s.** Robots of all machines are mixed on the floor, so one late machine makes every allocation late.
- **The emulator was late on about a quarter of the machines,** by 90 to 230 ms at p90. Its process took 0.6 to 0.7 cores there, and two of those machines lost almost nothing to their hosts. As robots mix, each frame goes to more machines, and that forwarding is plain Python. We did not try to compile it, or to give delivery a process of its own.
- **A longer wait for waves is no gain.**
- **A backlog moved machines' clocks.** That is [bug 3160](bugs/3160-a-backlog-moved-a-machines-clock.md), which was fixed before the second run.
