# 355. Upgrades without a stop

## The problem
[Journal 137](137-the-room-in-format-3.md) put a protocol level in the plan, and nothing could raise it. Reading what this release would do beside the next one showed six things that the next could not have mended afterwards.

| this release | now |
| --- | --- |
| refused any disk that a later release had opened, so there was no way back | The label has the highest level under which the disk was written, in the same commit as the first such entry. A belt's or a deck's file goes by its node's plan. |
| had no way for a robot to say its level, and dropped a longer report | A report may end in a byte for the level, and anything after that is passed over. At level 1 the byte is left out, so no frame has changed. |
| ran on after it had refused a plan of a higher level, and so would have bid for parcels that no dock could give it | It stops with status 2, as a removed node does. Only its own site's signed, newer plan has that effect. |
| took a plan file of a higher level for a damaged one, and started on its disk's plan | It refuses to start. |
| as a command, took stations on a higher level for silent, and offered `--accept site-stopped` | It says that it must be upgraded. |
| let a robot take a rival plan of a lower level | A level never falls. |

## Choices
**The level, and not the format, is what rolls.** The format is in the seal, the packets' headers and the radio's key, which are how an old node learns that it is old. A level already switches cleanly on the wire and at the docks, whose keys follow from the plan.

**A migration step needs a new format.** A step that ran at the first start would close the way back, and one that ran at the raise would restart every station at once. A level's entries are read side by side with the old ones.

**A silent robot holds up the raise until the operator leaves it behind.** Waiting for ever would let one robot in the workshop block a hub. The raise changes the radio's key, so that a robot which is switched on later is not heard, and hears only the plan. A robot whose last report was of the new level counts as unknown once it is silent, since it may have gone back.

**Robots don't report their release.** That would lengthen every report on the radio, for the few days of an upgrade. So between releases of one level the operator has to keep track of the robots.

**A round takes one replica of a ledger, though six could spare two.** That leaves one for a failure. The first draft went on while the last round's station was still down, so a release that can't start would have taken two replicas. Now a round waits for whole ledgers, and silent robots and eject stations count against their quarter.

**Zones need no rule of their own.** The ledgers' real places decide, and zones only give the order. These are the rounds for a whole site, with each node on its own computer and every robot empty. Choosing a round took at most 0.03 s and 0.6 s of CPU.

| induct stations, eject stations, robots | no zones | 2 zones | 3 zones | 6 zones |
| --- | --- | --- | --- | --- |
| 40, 300, 600 | 10 | 8 | 8 | 6 |
| 240, 1,800, 10,000 | 6 | 8 | 6 | 6 |

`mirrors_in_step` is only a count, and a station that has just died is in it for a second. So `/v1/station` now names each ledger's replicas that are in step.

## Results
`tests/upgrade/test_rounds.py` restarts whole sites on virtual time, each node for 5 s, and raises the level. Each belt gets a task every 0.2 s. All nodes run one build there.

| site | rounds | longest time between two saved tasks, less the station's own 5 s |
| --- | --- | --- |
| one station | 5 | 1.21 s |
| four on one host | 9 | 1.23 s |
| two belts and three mirrors | 7 | 0.25 s |
| twelve stations on six hosts | 8 | 0.26 s |
| eighteen stations in three zones | 7 | 0.26 s |

On one host, a station listens for 0.75 s after each start.

`tests/upgrade/test_two_releases.py` uses eleven real processes, and a patched copy that writes every message and stored value backwards at level 2. One station goes back on the way, and one robot is off at the raise.
One run of it had an extra client that saved a task at each belt every 0.1 s, on a busy machine with the disks in memory. The longest time between two was 0.27 s, and 1.6 to 2.3 s across the station's own restart. It was 4.2 s where the old release first refused to start.

A wrong guess: on a site of three, parcels stayed `claimed` for 100 s after the restarts, which looked like a stall. The test's submissions that had timed out in the pauses had been saved afterwards, and were ahead of them on the belts.
