# An honest world: picks get what is there

## The problem
The emulated world gave a pick whichever parcel its order named, and a station's `divert` always moved a parcel.
A chute's sensor also knew which parcel it saw. So no seed could carry a mistaken parcel, and bugs 1920, 1927, 2001 and 2003
were all found by hand or on virtual VDA 5050 vehicles, after many thousands of seeds had passed.

## What changed
- `world/picks.py` decides which parcel a pick finds, and the history names that one. A pick that gets another parcel breaks promise 2.
- A chute's sensor credits whatever falls to the parcel that it awaits. Otherwise it would have turned each false `delivered` into an `unconfirmed`.
- `[stand]` gives a scenario stands, picks that go wrong, and a person (`world/attendant.py`). The person is a part of the load's client, so the
  same code asks by function call in `sim` and over HTTP in `run`.
- One seed in four plain ones has stands, and one in sixteen has chutes that only count.

The 80 histories of `benchmarks/history_digests.py` were the same before and after the change of the picks. Older seeds with a first-in, first-out belt that has
no scanner and no sensor now have a stand there, and other histories. That is about one in nine of those from 140,000,000, 500,000,000 and 800,000,000.

## What it finds
These are the stand seeds of a campaign of the default size, on the stations of 0.4.0. The person took ended tasks' parcels off, as the manual asked.

| bug | first found by stand seed | seeds that showed it |
| --- | --- | --- |
| 2003, a cancelled or diverted parcel goes to the next pick | the 1st | 17 of 50 |
| 1920, a repeated pick gets the parcel behind one that was knocked off | the 7th | 7 of 50 |
| 1927, a parcel whose loading stayed in doubt goes to the next pick | the 29th | 1 of 50 |
| 2001, the plan takes the stand for a belt that presents any parcel | the 1st | 4 of 10, all with that plan |

Bug 2008 failed 9 of 9 seeds with counting chutes before its fix. Those showed that the counter is blind from a minute after a broken drop, long before its token is void.
The tests in `tests/fuzz/test_stand_cases.py` and `test_counting_chutes.py` take each fix out again.
With the fixes in, about 700 stand seeds found one more bug, [2201](bugs/2201-a-restart-hides-that-the-belt-is-a-stand.md).
Seed 1,000,001,156 at first left a task open, with or without its stands: the site grew while its only eject station was dead, and the fuzzer's operator never did what the status asked. The operator now confirms the plan there, and the seed passes.

A stand seed costs about 6 s of processor time, and one with counting chutes about 7 s. So they add about 6 minutes of processor time to a default campaign.

## Options
- **A person who reads the load client's records** needs no requests of their own. But they would know of outcomes at stations that they can't reach, so they look each head up.
- **A person who comes only when the stand has stopped** would have tested nothing on 0.4.0, which never stops. They come by at random times.
- **Excusing every stop** would let a station stop for no reason. A stop is an excuse only after a task there was not delivered, or a disk was lost.
- **Trusting vehicles with no sensor,** as other seeds do, gives a false `delivered` at the first miss. That is what `trust_lifts` means, so scenarios with stands trust none.

## What failed
- A parcel that was knocked off was first recorded as diverted. The checker then took its place in the queue for free, and complained of 429s. It now has an event of its own.
- Only the fuzzer recorded that a crash hides a lift from a vehicle with few sensors. A scenario file with stands and crashes would have been judged wrongly, so the checker now works that out.
- The check of recovery waited for a chute's drain that the client had stopped asking for at its last reading. The client now asks again.

## Where the world is still kind
- A parcel is on its stand from the instant at which its task is saved, and in that order. The person never misreads a barcode or misplaces a parcel.
- A stand's light barrier does not see a parcel that is knocked off.
- A belt with a controller that can't withdraw parcels gives a late pick its own parcel, even one that has left. It does not model which berth a parcel is in.
- On several machines a first-in, first-out belt gives the parcel that it was opened for, since one machine may not yet know of another's pick.
