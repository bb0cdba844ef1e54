# 460. A carrier's lease

## The problem
A parcel may be given up only on evidence. The ledger had a timer for each carrier, with an allowance for each reason that a robot might have to be late. That was a second copy of the robot's rules, and testers found five places where the two differed.

| bug | the ledger assumed | the robot |
| --- | --- | --- |
| [1119](bugs/1119-a-full-chute-hid-a-dead-carrier.md) | it waits at its full chute | was dead |
| [1146](bugs/1146-a-redirect-that-never-reached-its-carrier.md) | it asks next door within a minute | asked only if its task had other chutes at the pickup |
| [1147](bugs/1147-a-chutes-short-restart-lost-a-carrier.md) | it leaves a silent chute after 30 s or more | left after 10 s |
| [1148](bugs/1148-a-sighting-was-thrown-away.md) | it drives to its new chute once | lost its disk, and came back to ask |
| [1157](bugs/1157-a-carrier-among-dead-neighbours.md) | one of three neighbours answers | found all three dead |

## Options
1. **One more allowance for each.** Not built, since the next rule of the robot's would bring the next bug.
2. **A lease that any sighting renews, and nothing else.** It can't mend 1147, or 1148 on a long way, since nobody hears a carrier between two chutes. Nor can it mend 1146, whose carrier is heard only by a chute that is cut off.
3. **One lease for all, of twice the floor's longest drive and the grace.** That needs no knowledge of the robot. But by our estimate a dead carrier on Hallbrook would be decided after about ten minutes, in place of five. Not built.
4. **Each sighting as a write to the row.** A waiting carrier would cost a commit every 3 to 20 s. Not built: a sequencer that restarts allows for a trip from anywhere in any case.
5. **Option 2, with two additions.** Each lease includes a round trip to ask the way, whose goals robot and ledger take from one function. And it does not run out while a chute at which the carrier may be waiting is silent.

We took the fifth. The ledger no longer asks why a robot is late. The timer's standing still at a full chute has gone, and so has the limit of 32 changes of chute, which was [bug 1158](bugs/1158-changes-on-the-belt-wore-out-a-carrier.md).
One allowance remains, for a queue at the chargers, and the robot asks for that itself.
The robot's part is to ask the way whenever it is held up, at ever farther places, and in the end at an induct station.

## Jams
No dock hears a carrier in a jam, and bugs 700 and 702 lost parcels in that way. But its status reports reach the nearest induct station by radio. So in a lease's last minute, the sequencer asks every induct station for the latest, every 10 s.
Pushing each report to its parcel's station would cost messages at all times, and a report doesn't say whose parcel it is. Reports can be forged, so they count for `standstill_max_s` at most, like an emergency stop, and the task stays `overdue`.
A carrier whose radio is dead too is still given up in a long jam.

## Every task still ends
Sightings renew a lease for `chute_full_s` and twice `standstill_max_s` from the first, which is 70 minutes. That is all that a captured robot gains by asking for ever. Before, it could have 32 trips, each with 40 minutes at a full chute.
The end of a lease only lets the sequencer void the token. The void, the chute's answer and the outcome follow as before.

## What failed
- Extending a lease after every silence of 4 s let a chute that keeps restarting put `unconfirmed` off past 720 s. A short silence is within the grace, so only one of 30 s counts.
- A robot that forgot, whenever it left the berth, that its chute could not reach the ledger never left a chute that was both full and unplugged.
- Renewals put the outcome off by 270 s after a robot had given its chute up. So its report of the reject lane takes them back.
- A tester found that two kinds of sighting were no evidence of progress: [reports about a later parcel](bugs/1381-later-parcels-kept-a-lost-one-open.md), and [repeated questions whose answer is always to go back](bugs/1382-a-dead-dock-link-held-its-carriers.md).

## Numbers
| | before | after |
| --- | --- | --- |
| the first 24 cases of `tests/induct/test_carrier_leases.py` | 2 pass | 24 pass |
| 200 fuzz seeds with chutes that fill, from 500,460,000 | 0 fail | 0 fail |
| their `delivered`; `carrier_lost`; `unconfirmed` | 3,019; 26; 40 | 3,036; 25; 42 |
| 260 fuzz seeds of all kinds, from 461,000 | 0 fail | 0 fail |
| their `delivered`; `carrier_lost`; `unconfirmed` | 3,015; 16; 74 | 3,013; 20; 68 |

The second column also has other fixes of crowds at full chutes, and any change gives a seed another history, so small differences mean nothing.
The fuzzer's floors are too small to show most of these bugs, so its part was to show that every task still ends.
