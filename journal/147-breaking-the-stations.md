# Trying to break tombstones, write-offs, growth and upgrades

Somebody who had written none of them used these as an operator would, from the docs, on real processes with one loopback address a node.
Where an answer looked doubtful, the same story was then varied on virtual time.

## What was tried
| part | stories |
| --- | --- |
| tombstones and gaps | A follower that is away for three retentions, over HTTP, the commands, the console and the clients of 0.2.0 and 0.3.0. At the owner, a mirror and an heir; after an empty disk, an old disk and a power cut. |
| write-offs, with robots at work | Cut off: 1 of 2, 2 of 4 and 4 of 6, where the four went on delivering. Dead: 2 of 3 and 3 of 6. Paused: 3 of 4. All then returned. Lists were recorded on both sides, and compared with the stream and the robots' logs. |
| small sites | Growth from one computer with a kill and a lost disk in the middle. `plan apply` killed after each of three files that it writes. Replacing a dead station of three. |
| upgrades | Sites of 0.1.0 and 0.2.0, killed in a lift, after a retirement and with pruned tasks. One of 0.2.0 in the middle of a growth. Two kills during the first start. Version 0.2.0 on a new disk. |

No parcel was picked twice, and within the bound of failures no task was lost and no two answers contradicted each other.

## What was found
1. **A false 404.** The first stations are restored from the middle of a growth, and the added ones are written off. The guard looked only at generations that predate the plan, but each ledger forms one under the new plan before it moves.
   Deleting that condition is too much: a site of three that has shrunk by one write-off would be taken for a restored one at its second. So under the present hosts, only write-offs of stations that are no members count.
2. **A second false 404.** The last station has an empty disk, and the others are written off. "Every station in service" was then that station alone, so it founded its ledger and served. Now it says `lost`.
   A new site whose second station is written off before it ever ran looks the same, and has to accept a loss too. The ledger is not sealed, so it takes nothing back from a station that returns: sealing would make every unknown barcode of such a new site 410 for good.
3. **The preview said "seals no ledger", and the write-off then sealed.** That happened whenever a growth was undone, because the added stations are no members. Comparing the preview with the seals in 16 stories found it.
   It still can't see lost disks, which the census does not report. That takes four faults among five stations, and the runbook says so.
4. **Words.** `skerry status` gave a waiting station's trouble as that of "each of them", dead ones included. It showed a `written_off` task at every sealed ledger for any barcode, and told of a retired station's mirrors.
   The runbook lacked the wait for eject stations, and the flags that remove written-off stations.

## Times
Each is one run on three cores of a busy machine, so they show only orders of magnitude. The ledger had 15,000 rows on three stations.

| what | time |
| --- | --- |
| the first start after an upgrade, until ready | 2.4 s |
| `skerry export` (0.3 s for a small disk) | 0.8 s, and 1.8 s with a closed copy |
| the whole list, and the whole stream | 0.8 s and 1.4 s |
| the seal, after the last command | not noticeable |
| the slowest submission while all 15,000 are pruned at once | 0.8 s |
| a gap's 410 | 0.03 s |
| `retire --accept-loss` | 4 s, but 14 s if the station's address is silent, since both the preview and the request ask it |
| `skerry status --induct` while a robot has never been heard | 13 s, and now it doesn't wait |
| a growth's refusal while a ledger can't be read | 44 s, since it is reviewed twice, with the old tokens and the new. This is the worst, and remains. |
