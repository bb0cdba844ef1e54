# 2390. Upgrades without a stop

## The problem
Every release up to 0.5.0 had a new format, so each stopped the whole hub and had no way back. [Journal 137](137-the-room-in-format-3.md) put a protocol level in the plan, but nothing could raise it.
Reading what this release would do beside the next one showed six things that the next could not have mended afterwards.

| this release | now |
| --- | --- |
| refused any disk that a later release had opened | The label has the highest level under which the disk was written, in the same commit as the first such entry. A belt's or a deck's file goes by its node's plan. |
| had no way for a robot to say its level, and dropped a longer report | A report may end in a byte for the level. At level 1 that byte is left out, so no frame has grown. |
| ran on after it had refused a plan of a higher level, and so would have bid for parcels that no dock could give it | It stops with status 2, as a removed node does. Only its own site's signed, newer plan has that effect. |
| took a plan file of a higher level for a damaged one, and started on its disk's plan | It refuses to start. |
| as a command, took stations on a higher level for silent, and offered `--accept site-stopped` | It says that it must be upgraded. |
| let a robot take a rival plan of a lower level | A level never falls. |

The design was first written in commit e0382b6b, against a tree that had no wait for keepers and no check for restored disks.

## Choices
**The level rolls, and the format stays.** The format is in the seal, the packets' headers and the radio's key, which are how an old node learns that it is old. Talking two formats at once would have doubled each of those.
A level already switches cleanly on the wire and at the docks, whose keys follow from the plan, so two nodes that hear each other there are on one level. A level may therefore change every message and every stored value, and the tests' next release does.

**A migration step needs a new format.** A step that ran at the first start would close the way back, and one that ran at the raise would restart every station at once. So a level's entries are read side by side with the old ones.
`ServiceState` became a `Struct` for that reason: it is stored and sent on its own, so it has no outer record that could grow for it. Its bytes are the same.

**The way back is the earlier program on the same files.** A copy of the disk from before the upgrade would lack tasks, and [a station notices such a copy](2120-a-disk-notices-its-restore.md). Nothing is copied, so no `lost` can follow.

**A silent robot holds up the raise until the operator leaves it behind.** Waiting for ever would let one robot in the workshop block a hub. The raise changes the radio's key, and a robot that is switched on later fetches the plan and stops.
A robot whose last report was of the new level counts as unknown once it is silent, since it may have gone back. One that went back seconds ago can still pass for upgraded. It then stops at the raise, which costs a robot and no task.

**Robots don't report their release.** That would lengthen every report on the radio, for the few days of an upgrade. So between releases of one level the operator has to keep track of the robots.

**A round takes one replica of a ledger, though six could spare two.** That leaves one for a failure. A round waits for whole ledgers, so a release that can't start takes one station and no more. Silent robots and eject stations count against their quarter.
`mirrors_in_step` is only a count, and a station that has just died is in it for a second. So `/v1/station` now names each ledger's replicas that are in step, and its keepers.

**The command advises, and restarts nothing.** It has no access to the nodes' computers, and hubs have their own tools for that.

## What failed
The first port only kept half of a station's keepers out of its round. On virtual time, with each node off for 5 s, five of the tests then broke the limit of 2 s:

| site | refusal beyond the station's own 5 s | cause |
| --- | --- | --- |
| one station | 6.4 s | A station that is off can't name its keepers, so the next two rounds took both eject stations in turn while it was starting. |
| four on one host | 3.9 s | The same, with eject stations as witnesses. |
| two belts and three mirrors | 3.0 s | The second of its two keepers went off just as it started. |

Now no eject station is named while an induct station is silent or catching up. That is simpler than tracking whose keeper each is, and it covers the witnesses too.

## Results
`python -m benchmarks.upgrade` takes ten real processes on six hosts to the next release and raises the level. One station goes back on the way. Each of two belts gets a task every 0.1 s.
The next release is a patched copy that writes every stored value, and every message on the wire and at the docks, backwards at level 2. These runs had four cores of a busy machine, and lost no task.

| run | longest time between two saved tasks at a belt, s | across the station's own restarts, s |
| --- | --- | --- |
| 1 | 0.45 | 2.0 to 2.4 |
| 2 | 0.49 | 1.7 to 2.6 |
| 3 | 0.26 | 1.6 to 1.9 |

No test may depend on the machine's speed, so `tests/upgrade/test_two_releases.py` asserts the cause of those figures. It keeps each round's nodes off until every other belt has saved more tasks.
It then starts the round's induct stations alone, and they must serve before the rest come back. `tests/upgrade/test_rounds.py` holds the limit of 2 s itself, on virtual time and with one build, for up to 18 stations with ledgers.

Not tried: a site of full size, real vehicles, and a next release that changes the radio's frames.
