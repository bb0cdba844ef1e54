# 115. One way to build a node

## The problem
Every published figure came from nodes that no site runs. The test bed gave them a plan that never changes and one key for all links, and real-process runs served HTTP from the station's own thread.
Three places built a node, each by hand: a site's commands, the simulation and a real-process run. The fuzzer had a fourth, for seeds that change the site, and that one still shared a key.

The product knew of this. `can_change` switched off two rules about starting, and four places asked whether there was a keyring.

## What was chosen
`runtime/assembly.py` builds every node, from a disk, a plan file, a secret, links and hardware. It is pure, and an import contract holds it to that.
`world/scenario_site.py` turns a scenario into a signed plan. All keys follow from one secret: the seed's in a simulation, and the machines' shared one in a real run, whose ports may face a network.

It takes two calls and not one, because the plan says which addresses the sockets must have, and a chassis needs the plan's floor.

What all nodes derive alike (the floor, the robots, the typed settings) is an `UnpackedPlan`. A site's node makes its own. The test bed makes one for all, before it forks.

## Options
| option | why not |
| --- | --- |
| keys from the scenario's seed in real runs too | the seed is public, and `skerry up --listen` puts the wire on a network |
| each node parses the plan, as on a site | 32 ms and 5.3 MB for each of 9,600 robots |
| keep the fixed plan for runs whose site never changes | it is the difference that was to go, and it hid the three findings below |

## What it costs
The machine was shared, so the times are CPU seconds, and they vary by a fifth. Old and new ran side by side, and both still loaded parcels in one step.

| robots, stations | plan | signing it, once | building a node | a station's keys for all other stations |
| --- | --- | --- | --- | --- |
| 600, 340 | 57 kB | 0.10 s | 0.2 ms | 13 ms |
| 2,400, 1,360 | 224 kB | 0.29 s | 0.1 ms | 50 ms |
| 9,600, 5,440 | 894 kB | 1.1 s | 0.1 ms | 0.2 s |

| | before | after |
| --- | --- | --- |
| a fuzz seed, mean of 16, three times | 2.2, 2.1, 2.5 s | 2.6, 2.6, 3.6 s |
| real-peak.toml simulated, first 45 s, once | 58.5 s | 59.1 s |
| its nodes' steps in the first 15 s; from 15 to 45 s | 125,000; 127,000 | 140,000; 121,000 |
| a robot's radio payload on small.toml | 419 bytes/s | 452 bytes/s |
| real-peak.toml as 940 processes on three cores: ready after | 6.6 s | 9.5 s |
| the same: PSS of a robot; of an induct station | 6.4 MB; 21.5 MB | 7.5 MB; 23.4 MB |

A radio announces its plan in 68 bytes, often at first and then every 5 s. The robot's extra megabyte is pages that it copies after the fork: about half for its first commit, and a third in OpenSSL.
A simulation of 9,600 robots was not run.

## What each change gained
- **A plan keeps its nodes by kind.** An induct station listed the other induct stations at every vote, by going through all nodes. That was 2.5 s of the first 22 s of real-peak.toml under the profiler.
  A site paid it too, and it grew with the product of robots and stations.
- **A disk's plan is not parsed if the plan file has the same bytes.** A restart at 9,600 robots went from 32 ms to 0.12 ms, and from 5.3 MB to 7 kB.

## What the one path showed
- **Only a real process asked for the witnesses of its plan.** A simulated station could stay unconfirmed for ever, and then pruned nothing. The station's own logic now asks.
- **The checker knew nothing of that wait,** so it would have called a real run's 503 needless. It now has the rule, and the simulation's clients meet the 503 too.
  The fuzzer's other askers still go past it, which tests more answers.
- **Four stories held only for the other system.** In each, a site with one or two induct stations started while its eject stations were away. They now have an operator, or more eject stations.

Once the fuzzer changed the site while transfers took time, it found two gaps in the checker.
Seed 7200054 revoked a robot during its lift, which the promises excuse. In seed 61000154 the checker let a station vouch for a new eject disk before it had recovered its own ledger.

## Wrong guesses
- I took the announcements to double the cost of simulating 600 robots: 23 s against 13 s. My copy of the tree lacked the C file of the shared air. With it, the difference was within the noise.
- A story about restored stations began to answer 404 for a saved task once stations pinged at their start. Its fake plan had grown without a new version, which no real plan does, and that disabled one of two guards.
  The other guard works only if the right replica happens to propose first, so the story had been passing by luck.

## A new key on a jammed radio
With 60 robots on 1 Mbit/s, the last one gets a new key 2.5 s late on average, and 2 seeds of 54 break promise 3. That is [bug 330](bugs/330-a-bid-under-the-old-key.md).
The plan's pieces took up to 130% of the air, because each holder that is asked has a burst of its own, and the requests that should warn the others are lost.
None of these helped, each on the same 30 seeds, and none was kept.

| change | a robot's mean delay | the last robot's, mean |
| --- | --- | --- |
| none | 0.68 s | 2.50 s |
| a node puts off its stamp, and its request, when a neighbour has sent the same | 0.96 s | 2.60 s |
| that, and a third as many requests | 0.95 s | 2.79 s |
| a holder's burst cut to a third | 0.88 s | 2.54 s |
| cut to a ninth | 1.06 s | 2.70 s |
| cut to a third, and the pieces in random order | 0.90 s | 2.63 s |

Putting off the stamps alone passed 24 seeds of 24, and I took it for a fix. It had only moved the seeds.
