# 273. A delivery is told with no time, and later with one

## How it showed
The site audit's `carrier-reports-first` cuts an eject station from the induct stations in a drop. The task read `delivered` with `ended_at` null, and once the cut had healed, with a time.
`random-faults` shows it too. The stream gave the outcome once, with no time, so a client's copy differs from the station's for good. That breaks C8 as the audit has judged it since bug 115: all answers give the same outcome, with its times.
`bad-disks` and `no-descriptors` show the same of `picked_up_at`: the mirrors told a delivery while its station could not save, and that station added the time afterwards.
State, reason, robot and chute never changed. `carrier-reports-first` broke nothing at 7669aca.

## Cause
Any replica may record a delivery, with the times that it has, and the join kept a time in place of none. Bug 247's fix let that happen on purpose.
A loading that was confirmed just after its task had ended `unconfirmed` could give that outcome a `picked_up_at` in the same way.

## Fix
One rule: no answer shows a delivery before its times are decided, and decided times stand. A delivery that is committed with both times is decided.
For any other, the replicas vote in the row, by rounds of adopt-commit (`model/delivery_times.py`). Every other outcome is written by the one station that writes the time of the pickup, which no longer does so once the task has ended.
Three special cases are gone: the join of two deliveries, the receipt that filled in a time, and the delivery that was not final.

## Test
In `tests/induct/test_quorum_read.py`, from `test_a_delivery_that_its_carrier_reported_gets_no_time_from_the_receipt` to `test_a_loading_that_is_confirmed_too_late_gives_an_outcome_no_time_of_pickup`. All fail without the fix.
Three of them replace tests of bug 247, which asked for a null time to be filled in. `tests/model/test_delivery_times.py` tries 5,000 orders of writes and commits.

## Cost
A row has one more field, of one byte as a rule. A delivery that lacks a time keeps that null for good, though a station may learn the time later.
It is told three commits later, and gets 503 if the ledger can't make them, as do lists that have it. A time that arrives after the decision can cause one more round.

## What was tried and failed
Two simpler rules were thought through, and not built.
*The first committed row fixes the times.* Two replicas can write a delivery at once, and either may be committed and told while the other waits behind a cut. They join to the same row in both cases, so no join can keep the one that was told.
*Only the station's own row is told.* Mirrors could then tell no delivery while their station is down.

## Attempt to break it
A tester ran it on real sites through a retirement, an emptied mirror and restarts, and it held. Two receipts with different times broke it: see bug 370.
