# One call of the fleet, when the rolls are lost

## The problem

An owner that read five records of [its roll](2540-an-owners-roll.md) believed them, even from empty disks. After the loss of three keepers' disks it could grant a crossing that a paused or mute robot still held.

## The options

| option | rival grants | a power cut with one robot in the workshop |
| --- | --- | --- |
| Believe any five records, as before. | after three lost disks | grants at once |
| Believe only current records, and otherwise call every robot. | never | every crossing creeps until a person marks that robot |
| **Also believe records that are intact.** | only if a snapshot is among three disks that go back | grants at once |

A record is *intact* if the owner wrote it to the disk that the keeper has now. So an empty roll is now stored too, and an induct station erases the rolls of a disk that it finds restored.
An eject station notices no restore, so its records never count as intact. A site with fewer than three induct stations and mirrors therefore calls its fleet after each power cut.

An owner that can't read its roll asks the first keeper that answers to call the fleet, and goes on reading. Whichever ends first lets it grant. So a keeper that is dead or retired no longer blocks the owners after a power cut.
A call serves the owners that had asked before it began. At protocol level 1 no record is intact, and each owner calls the fleet by itself.

`tests/grants/roll.pml` passes with all three disks lost and one restart of the owner (3.6 million states), and with one snapshot and two restarts. It finds a rival grant if any disk is trusted, if an owner may join an open call, or if it takes an earlier life's.
With all disks lost, two restarts and the caller, the search did not end in three minutes.

## What it costs

A first start looks like the loss of all disks, so it needs a call. Until now owners granted about 3 s after it. These are single runs in `sim`, in seconds of virtual time.

| site | owners | until they grant |
| --- | --- | --- |
| solid-overload.toml with scanners and eject radios, 600 robots | 340 | 310 after 16 s, and the rest after 34 s, by a second call |
| demo.toml without its faults, 30 robots, seeds 1 to 3 | 26 | 44, 34 and 36 s. With seed 2, 26 robots had answered after 8 s |
| the same without eject radios | 6 | not within the 94 to 118 s that were run: five robots had not answered |

A robot answers only within a station's range, or at a dock. So one that starts elsewhere, or is off, keeps a new site creeping, which [costs 17 to 30%](2240-grants-at-crossings.md) of the deliveries. `skerry status` names it after 30 s.
On the large site all five keepers called at first, and not only one. That is the most that can call.

The call changed which frames a simulated robot lost. One at the edge of a station's range then missed both confirmations of its plan, and crawled for three more minutes (bug 2501). A station now says that answer three times. The table is from before that change.

## What is left
The tester of vehicles refuted the claim that nobody can notice such a snapshot. The test's two histories left out the owner's own disk. The roll is now stored there too ([4431](bugs/4431-lost-disks-gave-rival-grants.md)), so a holder is forgotten only if that disk has gone back unnoticed as well.

Beside the snapshot, the call goes by the caller's plan. If all stations and all other robots go back to a plan that lacks the holder, only an owner that overhears the holder waits for it.

Of the twelve seeds with scanners in the default campaign, 37100188 now fails. It passes if the owners trust every disk, as they used to. It has crowded tracks, a poor radio and no eject radios. The last call ends after about 330 s, and a carrier then drives about for 1,500 s more without reaching its chute, until its parcel is given up. That looks like bug 2500 on another course, but its cause was not found.
