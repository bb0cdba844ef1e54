# 583. A station's restart took away the lead that a cutoff had given a parcel

## How it showed
The tester of clients and connectors found it, on real processes. An urgent parcel behind a burst of 39 left 20th after a restart, and missed its cutoff. It left first without the restart.

## Cause
The fix of 496 put `handling_s` between any two arrivals, which made a burst's first parcels minutes older than they were.

## Fix
The gaps are those between the rows' `saved_at`. Only where those are missing or out of order is a gap `handling_s`.

## Test
`test_a_restart_keeps_a_bursts_order_and_the_lead_that_a_cutoff_gave` in `tests/induct/test_handover.py`, which was seen to fail without the fix. The tester's script passes too.
496's test asked that parcels of one instant be untied by a restart, which is this bug. Its parcels now come just over a second apart, and the new test checks the order of a burst's ranks.

## Cost
Parcels that were tied before a restart are tied after it ([585](585-tied-parcels-leave-in-any-order.md)).

## What was tried and failed
Nothing.
