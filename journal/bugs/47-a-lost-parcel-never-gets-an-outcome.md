# 47. A lost parcel never gets an outcome

## How it showed
A carrier crashed for good. Its task stayed overdue for as long as its chute was busy or kept restarting, or the wire failed every three minutes.

## Cause
An eject station says that a carrier is absent only once its berth has been idle for a while, since it can't see the line. And each failure of the ledger began `give_up_s` anew.

## Fix
The station now reports such a carrier as *unseen*. That counts as absent once it has lasted for as long as any line can take: a stuck lift, and one turn for each robot of the fleet, but `standstill_max_s` at most. The token is voided as before, so the outcome is true whatever the bound.

The time in which the ledger worked is added up across its failures. After twice `give_up_s`, a carrier's wait no longer begins anew. An eject station is gone after `give_up_s` and `standstill_max_s` with no answer.

## Test
`test_a_lost_parcel_gets_an_outcome_whatever_its_chute_is_doing` and `test_a_lost_parcel_gets_an_outcome_though_the_wire_fails_every_few_minutes` were expected failures. `test_so_does_a_parcel_for_a_dead_chute` was seen to fail without the fix.

## Cost
`Report` has one more field. With 600 robots, a chute that is never idle delays the outcome by 30 minutes.

## What was tried and failed
Nothing. A plain sum up to `give_up_s` was passed over: an eject station may have been back while the ledger couldn't see it, and two tests hold that two such silences are not added.

## Attempt to break it
Tried: a jammed chute that keeps restarting while the wire keeps failing; repeated cuts of the owner, and of the sequencer of a retired station's ledger; full disks at the mirrors; an emergency stop before a split. The last found bug 155, which is mended.
