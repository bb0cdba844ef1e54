# Using the archive, drains and the console as a hub's staff would

## The problem

These had only their authors' tests. A second model read them for wrong answers, and then used them on real processes, with bad input and with faults.

## What was wrong, worst first

| fault | mend |
| --- | --- |
| A site grew by five stations, and the archive kept its old `endpoints.json`, as its systemd unit invites. It logged that it was behind, but its reports said "complete" without those stations. With the new file, their gap began only at the last round. | The stream now says whether its survey can have found every ledger. While it can't, that is a hole, and a station that is found later counts from the hole's start. |
| A lone station lost its disk while the archive was away. Its stream went on as if nothing were missing, and so did the report. | After a missed round, the archive asks the ledger for the last outcome that it gave. If it has neither the task nor its tombstone, the break is a gap. |
| A robot with a broken lift never drove to the workshop, though the command said that it would. | Its space now comes before standing clear. |
| The archive ended if its log was on the full disk. A disk that was full at its start gave status 2, after which systemd never starts it again. | It goes on without its log, and that start gives status 3. |
| "Redirect its parcels" stopped at a dead station's parcel, at every try, and never reached the others. | Those come last. |
| A damaged radio frame that began as a call does was dropped uncounted. | It counts as forged. |
| A redirect in the console dropped the parcel's destination, for which it has no field. | It is kept, as on a chute's card. |
| `skerry status` said that a robot stood on its space as it drove over it. A long destination widened a phone's page to 438 px. A search for part of an old barcode said only "None". | One line each. |

For the lost disk, watching the cursor's epoch was the first idea. It shows nothing until the next outcome, and by then "caught up" has closed the hole.
The question that was chosen can't see a loss before the station's first archived outcome, or a restore to a backup that was made after the archive's last read.

## What held

- Six real stations on six addresses, with barcodes such as `007`, `=1+1` and `a/b?c#1@2`. One station was killed, one lost its disk, one was evacuated and one retired. Of two archives, one was killed every few seconds.
  Both held each of the 600 outcomes once, field for field as the stations list them. The report's counts, waits and missed cutoffs for each chute equalled those worked out from the stations' lists.
- On a real file system of 12 MB that was filled, traces still answered, and the archive then caught up with all 9,300 outcomes.
- Eight simulated sites of 14 robots at 450 parcels an hour, six of them with solid robots. Three times in each, eight robots were drained, six of them to an area and up to four with parcels, once amid crashes.
  Every promise was kept, and every parcel delivered. The last robot was on its space after 17 s to three minutes, and had heard the undoing after 1 to 11 s.
- The night in which the clocks go back has nine lines, and empty or reversed periods are refused.
