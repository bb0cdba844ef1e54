# 72. Eject stations that are dead, keep restarting, or forget

## Dead for minutes, and still sent parcels
A station asked an eject station how it was only while it had tasks for it. So every induct station handed out a minute's parcels for one that had long been dead.
On the small floor, with an eject station dead from 10 s and load from 120 s, six parcels were sent to it, held their robots for minutes, and ended `unconfirmed`.
Now none leaves its belt, and all six end `eject_down`, which is certain and can be forestalled by a redirection.

| option | verdict |
| --- | --- |
| Every station asks every eject station | The product of their numbers: 256 times as much on a floor 16 times as large. |
| Hold a parcel until its eject station answers | No idle traffic. But a restart of 10 s then costs belt wait, and it can't tell that from an hour's silence. |
| Use the status that eject stations send for the console | No decision may depend on the console's data. |
| **Three monitors for each, who tell everybody** | Nine questions a minute for each eject station, whatever the size. More is sent only while one is silent. |

Another station's word only withholds parcels, and only once this one has asked in vain too.

**Two mistakes.** A parcel that came just after a monitor's question waited up to 10 s for the next one; an existing test caught that as a divert 2 s late.
Then we let a station's own silence count towards giving up from the start of the survey. Fuzz seed 712695, one in 4,000, showed why not. Before there is a task, it asks every 4 s, not ten times
a second. On a wire that lost 20%, it missed 7 s of life and a return of 1.7 s, and gave a parcel up too soon. Giving up now counts from the first task, as it always did.

## A restart every 20 s
No token was voided in an eject station's first 15 s, so one that kept restarting put a lost parcel's outcome off for ever. The time for which it answers is now summed over its starts.

| down, of each 20 s | `carrier_lost` after | `unconfirmed` after |
| --- | --- | --- |
| 1 s | 281 s | 341 s |
| 10 s | 321 s | 421 s |
| 18 s | 381 s | 621 s |

## Seed 209426
The eject station crashed in the act of taking a parcel, and the carrier, its only witness, had left when it came back. We had thought that the carrier's word was simply late. It wasn't being said:
the robot repeated it once a second wherever it was, and with a handling time of 0.2 s its stays at docks fell between the reminders. It now speaks as it comes to a dock.

Having the witness wait half as long again also mends that seed. But an existing test then turned from `delivered` to `unconfirmed`, since a witness that waits at a dead station isn't telling anybody else. That was dropped.

## A note that was pruned too soon
Seed 702107, with a short retention: the eject station had noted that it didn't use a clearance, and pruned the note before the ledger asked. A certain loss became `unconfirmed`. The shipped settings
had the same hole, with 15 minutes of retention and up to 30 of emergency stop. Notes on undecided parcels now stay an hour longer.
