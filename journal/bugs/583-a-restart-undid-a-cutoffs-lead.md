# 583. A station's restart took away the lead that a cutoff had given a parcel

## How it showed
The tester of clients and connectors found it, on real processes. An urgent parcel behind a burst of 39 left 20th after a restart, and missed its cutoff. It left first without the restart.

## Cause
The fix of 496 put `handling_s` between any two arrivals, which made a burst's first parcels minutes older than they were.

## Fix
Arrivals stay as the rows give them. The spacing is added to the finished rank, so a lead overtakes the same parcels as before.

## Test
`test_a_restart_keeps_a_bursts_order_and_the_lead_that_a_cutoff_gave` in `tests/induct/test_handover.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
None.

## What was tried and failed
The first fix took the gaps from the rows' `saved_at`, and needed a change to 496's test. A second reader found that test looser, and the fix caused [600](600-a-wrong-clock-changed-the-order.md). Both were undone.
