# 153. The logic never waits for the disk

## The problem
A station did nothing else while it synced, and each commit took two syncs: the log and the count file. A save was five syncs in a row, with the belt's file.
At 10 ms a sync, a lone acknowledgement took 61 ms and six stations saved 88 tasks a second. At 0.2 s a station did not get back into its ledgers (bug 536).

## The design
Commits queue up, a thread syncs them in groups, and outputs wait at a gate. The ledger's protocol is unchanged.

| question | options | choice |
| --- | --- | --- |
| Two disks | One queue in order can't merge commits once the two alternate. One batch for both makes every save wait for the belt's file. | The belt's commit is an *output* of the station's disk, with a gate of its own for the interlock. So the file may be behind, which it had to bear anyway, and is never ahead. |
| Where answers wait | In `Answering._answer`, the subject would be marked only as the answer left, and a late copy could act in between. | In the driver, where a wait is like the network's. |
| The count file | Sync it with each commit, in a second thread, or later. A second thread needs a third slot. | Later, and for at most a twentieth of the disk's time. A killed process loses no count. On one or two hosts no mirror would notice an old disk, so those keep two syncs. |
| The conveyor | My first guess was that only a diversion needs the gate. | A single copy commits before its sync, and a parcel that is found without its row ends `unconfirmed`. The planted bug showed that, so admission waits too. |
| A full disk | The logic believes a failed commit, so nothing may leave. | The station falls silent, and its mirrors answer. It used to answer reads about other tasks. |

SQLite gives the interpreter up several times a statement, and has to wait to get it back. So a commit is now one statement, unless it deletes or is large.

Robots and eject stations still wait for their syncs. They make a few for each parcel, while they stand at a dock.

## Getting back in
Six fake stations on virtual time, each with about a task a second. The figure is the longest time to an acknowledgement, in seconds, at the stations that did not restart.

| commits take | the gate alone | and waits that follow the round trip | and fetching from all at once |
| --- | --- | --- | --- |
| 0.4 s at one station | 24.1 | 3.2 | 3.2 |
| 0.2 s at all | 3.8 | 3.8 | 2.4 |
| 0.4 s at all | 35.3 | 10.0 | 8.0 |

The round trip is the median over the peers, so that one bad link lengthens no wait. For one slow station, the gain is from waiting 0.9 s for an outsider, in place of 0.75.

Bug 535 needed a way to tell a link that drops pages from a source that is busy. A source answers in order. So if it has answered a keep-alive that was sent 0.45 s after its last page, its pages are being dropped.
My first try took the keep-alive's time from the measured round trip, and stations that take seconds to answer never recovered. Now the promise echoes that time.

## The fuzzer
Three trials in five give a sync up to 3, 20 or 60 ms. A quarter of those cut every station's power just after a save, since otherwise mirrors hide a hasty answer.
With the gate taken out, 3 of the first 80 seeds fail.
