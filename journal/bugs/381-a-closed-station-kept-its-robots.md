# 381. A station that couldn't commit kept drawing robots with its other parcels

## How it showed
The tester's scripts for 350 and 358 showed it, on the first mend of those. The only robot kept bidding for a parcel at the station that was cut off, and fetched one parcel elsewhere in a minute.

## Cause
Since 86 such a station says that it is closed, but its parcels stayed on offer over the radio. Only the one that was held back left the auction, so a second parcel on the belt was enough.

## Fix
While a call-off waits for the ledger, nothing is on offer. When it is committed, the parcels are offered again in their old order.

## Test
`test_it_draws_no_robot_away_from_other_stations_with_parcels_that_it_cannot_load` in `tests/runtime/test_held_loadings.py`.

## Cost
After a split, those parcels are auctioned anew.

## What was tried and failed
Nothing.
