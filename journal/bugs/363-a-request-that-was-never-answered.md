# 363. `unconfirmed`, though the eject station was sound and never had a permit

## How it showed
The tester of the core found it on real processes. A carrier waited at its chute while its ledger could not commit. Then (a) the eject station restarted three times, and the carrier died later,
or (b) both lost power together. The task ended `unconfirmed`, where promise 1 asks for `carrier_lost`.

## Cause
A replica lists a request in the row when it is asked, and that commits after the heal, though nobody was ever answered.
(a) Each incarnation took one of the row's four places, and a full list accounts for nothing. (b) The eject station recorded a permit as unused only at the end of a visit, which lasted as long as the outage.

## Fix
(a) A replica lists no new incarnation while its row has one that is not committed. So an outage takes one place, however often the station restarts.

(b) The eject station *withdraws* a request that has had no answer for 1.6 s: it records that it will never use that permit. It goes on asking, and when the answer comes it asks for another under a new number.
That number is committed before the parcel moves, and no record covers it, so a crash in the unloading is still `unconfirmed`. The rule for `carrier_lost` has not changed.
The new request is waited for longer. Otherwise a slow ledger would have nothing unloaded. See [430](430-one-slow-permit-turned-withdrawal-off.md).

## Test
In `tests/induct/test_overdue.py`, `test_nor_do_requests_that_many_incarnations_made_while_the_ledger_could_not_commit` and the test after it fail without the fix.
The next two hold its limits: no false `carrier_lost`, and a slow ledger. Both of the tester's cases now give `carrier_lost`.

## Cost
An unloading whose permit takes over 1.6 s needs one more commit of the ledger, and one more sync at the eject station. No message or file has changed.

## What can't be fixed
Station and carrier can still stop together while a request is out: in its first 1.6 s, or for longer if it follows one that was withdrawn, or while the station holds the permit.
The row then lists the request, and the station's disk says nothing of it. If instead the station had taken the parcel, and then come back with a copy of that disk, every row and disk would be the same.
So `carrier_lost` could be false, whatever the station had written beforehand. This is promise 1's crash in the act of taking the parcel, and the act begins with the request. The 1.6 s could be shorter, but not nothing.

Four incarnations whose requests were all committed still fill the list. That is [390](390-four-incarnations-fill-a-row.md), which is open.

## What was tried and failed
Nothing failed. Listing a request only while the ledger seems able to commit was considered. A replica learns otherwise only from a write that gets no answer, and that may be this very one.

## Attempt to break it
A second tester ran both cases again, and found bug 430.
