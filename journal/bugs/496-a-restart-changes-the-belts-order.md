# 496. A station's restart changed the order in which parcels left its belt

## How it showed
A tester found it on real processes. After a restart on an empty disk, ten parcels left in any order. After one on a kept disk, a parcel of priority 1 overtook one that had waited 630 s longer.

## Cause
Parcels that the belt's file lacked all counted as having just arrived, and so were tied. Those that it listed were spaced `handling_s` apart, whatever they had waited.

## Fix
When an epoch begins, the station works out an arrival for every parcel that may be on its belt. Serials give the order, with at least `handling_s` between two, and the row's `saved_at` gives the wait.
So a wrong wall clock can change how much a priority counts, but not the order of arrival. A parcel that has no row goes by the serial in the belt's file.

## Test
`test_a_belt_that_has_lost_its_list_keeps_its_order_whatever_the_clock_says` in `tests/induct/test_handover.py`, and the two after it. They fail without the fix.

## Cost
The time in which a station was down now counts as waiting when belts compete for robots. A lone station that has lost its ledger keeps the order, but not the waits.

## What was tried and failed
Nothing failed.
