# 3112. All that no node can know

This is the whole table as it stood at a32d9c24. The manual keeps the rows that one fault or one mistake can bring about, and those that can give a wrong answer.

In each of these cases, two different histories look alike to the node that must answer. It gives the answer that is true in both, or says what it can't rule out.

| what you see | why nobody can know better | what the operator does |
| --- | --- | --- |
| A task ends `unconfirmed` with its parcel on the belt, after its robot was killed just as it was told to pick, or missed that order and was then kept away for 35 minutes. | With no sensor on the belt or the vehicle, a lift that was made looks the same as one that wasn't. | Look on the belt, and submit the parcel again. Or give the belt [a sensor](../docs/drivers.md). |
| A parcel in its chute ends `unconfirmed`, and its station logs `parcel_unseen`. | No sensor has seen it at its chute, and a drop of nothing looks the same. | [Fit a sensor](../docs/hardware.md#what-shows-a-delivery). |
| A parcel in its chute ends `unconfirmed`, after its robot was killed in the drop. | A VDA 5050 vehicle that leaves `loads` out when empty sends the same states while it starts with the parcel aboard. | Have the vehicle say `loads: []`, or give the chute a sensor. |
| A sound parcel ends `unconfirmed`, after its VDA 5050 vehicle moved by over 0.3 m in the drop while it was unheard, or just after a stop. | The vehicle's own move gives the same states as a push by a person, after which the parcel is on the floor. | Look in the chute and the reject lane. Give the chute a sensor. |
| A lost parcel ends `unconfirmed`, and not `carrier_lost`, after its eject station crashed with a permit in hand. | Its disk looks like a backup from just before the unloading. | Look in the chute, and then on the carrier. |
| A parcel goes to a reject lane and ends `carrier_lost`, after its vehicle has stopped reporting `loads` on the way. | Some vehicles leave `loads` out when they have lost their load. | Submit the parcel again. Give the chute a sensor, or set `ignore_loads` if `loads` doesn't outlast a power cut. |
| A task ends `unconfirmed` after a VDA 5050 vehicle forgot a lift that a restart, a cancel or a broken link had cut into, or after its pick failed. | With no load sensor, or one that is slow or has never shown a load, a lift that was made looks the same as one that wasn't. | If its sensor is prompt, set [`load_sensor`](../docs/vehicles.md#picks-and-drops). |
| Parcels from a blind stand read `delivered` in each other's chutes, after a submission got no clear answer and the next parcel was submitted and put on first. | The first task was saved, and nothing shows the station that its parcel was held back. | [Repeat an unclear submission](../docs/chutes.md#blind-stands) before the next. Or use a head scanner, or vehicles that report barcodes. |
| A stand-in vehicle reports a delivery on a real site. | The site's real hardware is named only in files on other machines, and none of those nodes has been heard yet, so it looks like a trial. | [Declare it in the plan](../docs/hardware.md#stand-ins-on-a-real-site). |
| An owner grants a crossing while a paused or mute robot still has a rival grant, after it restarted and three of the five [keepers](../docs/scanners.md#limits) went back together, one of them to a snapshot. Or every station and every other robot went back to a plan that lacks the holder. | That looks like a power cut before which nothing was granted ([4430](4430-one-call-of-the-fleet.md)). | Before you start stations on snapshots, switch off every robot that doesn't answer. |
| An emergency stop that no station hears of counts towards the hour after which a parcel ends `no_robot`. | Stopped robots out of range sound like none at all. | Submit the parcel again. |
| A living robot is listed as not heard, on a poor radio. | Lost reports sound like a dead robot. | Look before you fetch it. |
| A station that starts answers 503, and waits for its [keepers](../docs/ledger.md#keepers). | Its mirrors look like ones that it has written off and forgotten. | Start the keepers. If you confirm the plan in their place, or they have lost their disks too, a station that was written off but still runs can make a repeat be carried twice, or a saved task read 404. So switch such stations off. |
| While a station is down, its mirrors answer 503, and not 404, about a task that doesn't exist. | The station may be saving that task behind a cut. | Ask with a token that may only read. |
| A mirror that reaches too few others answers 503 about an outcome that is over a day old. | Behind a cut, another task may have got its barcode and attempt by now. | Ask with `uid=`, or at another station. |
| Such a mirror, or an only one, answers 503 to a read that names no attempt. Its `detail` has the last final outcome that the mirror knows. | Behind a cut, the barcode may have come again. | Add `attempt=`. |
| While too few replicas are left to commit, mirrors answer 503 about a task whose receipt they hold. | Its station may have committed the receipt and told a client, or never have had it. | Bring the station back, or retire it. |
| `skerry retire` ends with status 3, and says why it did nothing, while another station is silent. | The silent one may hold the grant of an earlier request that got no answer. | Do what it says, and check `skerry status` once that station is back. |
| A ledger forgets tasks and doesn't say `lost`, after its disks have come back from snapshots of whole file systems, or have all been lost. The same holds for the original files that a move has left behind, and for a backup from before 0.5.0 in an empty folder. The ledger's [keepers](../docs/ledger.md#keepers) went back with it, or were silent. It can then say 404 of a saved task, or order a second pickup, until a client shows a stamp from the lost time. | Every disk is just as after a power cut at that time, or as on a new site or at an upgrade. | Restore files, and not snapshots. After a snapshot, or a return to the originals, [replace the files with copies](../docs/runbook.md#restore-or-move-a-stations-files) before the first start. Copy a backup from before 0.5.0 over the folder, and leave the present mark there. |
| A site says `lost` after most of a ledger's stations were moved to other disks at once. | A moved file and a backup are both copies. | Run [`skerry moved`](../docs/runbook.md#restore-or-move-a-stations-files). |
| A grown site whose first computers are all restored to before the growth answers 401. | Every running node is just as it was before the growth. Only the clients' new tokens show the difference. | Give the restored stations the newest `site.plan`. |
| A site on one or two computers answers 503 after half of its eject stations have lost their disks. | Those may have been the only ones that knew of a growth. | [Confirm the plan](../docs/runbook.md#confirm-a-plan). |
| After `retire --accept-loss` leaves a ledger no majority, its open tasks end `unconfirmed`. If the written-off still run, they may tell another outcome. | The survivors can't tell dead stations from ones that go on behind a cut, and those can't tell that they are written off. | Submit the parcels again. If those stations run, heal the cut, and their outcomes come back. |
| After such a write-off, a task that was acknowledged behind the cut, or in its instant, reads 410 `written_off` and is in no list. The ledger says `lost` until that is accepted. | The survivors hold just what they would if that task had never been saved. So they neither list it nor deny it. | Start the written-off stations, and it comes back unless they have pruned it. |
| A submission with `scanned_at` gets 503 at a station that ends 262,144 tasks within a day, if another scanner's clock is far ahead or the site has just been upgraded. | A forgotten task may have had that very `scanned_at`. | Send [a position](../docs/integration.md#tasks-that-ended-long-ago) in place of `scanned_at`. |
| A site on one or two computers says `lost`, and ends its open tasks `unconfirmed`, after an added station that never started is written off. | Its disks look like backups from before a growth that had saved tasks. | If you have restored none, accept the loss: no task is missing. |
| A task ends `unconfirmed` with its parcel on the belt, when an operator accepts its ledger's loss. | The lost history may have loaded it, and a belt's list may be as old as the ledger. Only a scanner can tell. | Look on the belt, and submit the parcel again. |
| A new site of two stations says `lost` after one is written off before their first meeting. | The other's new disk looks like one that has been replaced. | Accept the loss: no task is missing. |
