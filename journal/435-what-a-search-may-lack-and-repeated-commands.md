# 435. What a search may lack, and commands that the page repeats

## A trace that left tasks out (bug 1181)

The audit traced a tote with seven attempts, and was shown attempts 3, 5, 6 and 7, with exit status 0 and no warning. The others had ended in a gap that the archive had recorded.
The trace listed the archive's holes only if it had found nothing, and the console's search did the same.

| option | verdict |
| --- | --- |
| Always list the gaps. | Not enough. An archive that stopped hours ago, or can't reach one station, has recorded no gap yet, and lacks the same tasks. |
| Always list every hole. | Each trace would end with the archive's first day and its lag of two seconds, and people would stop reading the warnings. |
| Warn only if attempt numbers are missing. | The missing task may be the last, or at another station. |
| **List the gaps, and whatever has not been read for over a minute.** | Chosen (`breaks_of`). A healthy archive prints no warning. |

The console says in one line that its list may lack tasks. The exit status stays 0, since the parcel was found.

## A console test that failed on an overloaded machine

One redirect got a true 503, because too few replicas had answered in time. The page made one try, so it gave up a chute's whole list at the first parcel. The test's chute stayed drained, which failed the next test too.

- The test could press again, but so would every operator have to, whenever a disk stalls.
- The console's server could repeat it, but it can't know that the visitor is still there. It would turn a late copy into a new command.
- **The page repeats it,** every 5 s for a minute, and says so. It stops as soon as the operator gives another command, since commands go one at a time and a dead station must not hold up a drain.
  A refusal after an unknown try is reported as "may have taken effect", as the client reports it.

The cost is that a dead station's parcel takes a minute to be reported as failed, though the reason is shown at once.
On a real site, the other three induct stations were stopped for 12 s just as a chute's two parcels were redirected. The page ended with "Redirected 2 of 2", and both were delivered.
