# 221. Trying to break write-offs, write-behind disks and chutes

| what was tried | result |
| --- | --- |
| 273 random previews of a write-off on 2 to 9 fake stations, with old, empty and silent ones | No ledger was sealed after "seals no ledger". In seven, a task still ended `unconfirmed`, since every replica that was left had lost it. |
| 54 grown or shrunk sites whose owner lost its disk and all its mirrors, which were then removed or replaced | No 404. If the owner is written off too, stations answer 422 or 503. Each station had its own host. |
| Bug 662's story with a restart, an empty disk, a fifo belt, a dead chute, and cancels or redirects as the cut heals | Always `unconfirmed`, and no pickup. |
| Real sites of 1, 2 and 5 induct stations with slow, hung and full disks, SIGKILL and SIGTERM, while clients redirect and chutes fill or are drained | Every task was cancelled, or picked up once and dropped on its last acknowledged route. |
| Sites that 2a90ffed and 6b640fb8 stored, killed with waiting and carried parcels | Every task was kept, and every open one delivered. |

The second row first proved nothing: its parcel was still on the belt, so the station adopted it and could not say 404. The task has to be cancelled first.

**Bug 800, fixed.** A sort plan dropped a column such as `Required capabilities` or `Overflow station` without a word, so any robot took an oversize parcel. So it did with chutes under no heading.
Reading such a column would be a guess, as with `Required by`, so it is refused, like a misspelt one. A header of a million columns took 11 s, and is now refused too.

**Bug 802, fixed.** Bug 663 was still there for eight stations on two hosts, since a plan notes shared hosts only where there were three or more.
Noting them for two would not help plans that are signed already. So an owner now says `lost` if the stations as old as it are on at most two hosts, five are written off, and any of those is removed.
A plan that also moves the survivors to three hosts still gives 404, which is bug 803. So a plan now notes which stations were ever on one or two hosts (`inducts_began_small`). It is a field of its own, since `inducts_regrouped` also makes a founding wait for every station.

**Bug 801, fixed.** A diversion waited for the station's disk, but not for the belt's file, so a power cut in that sync made the belt forget it.
Waiting for the file is not the whole fix. One sync can hold several diversions, and a start repeated only the last.
Each now notes how many before it were still to be made, and a start repeats those. That costs no sync. Repeating all 4,096 would cost a real belt seconds at each start.
