# 2734. Sound parcels were given up during a long crawl

## How it showed
A plan made the vehicles crawl, and its roll call could not end, since one robot was off. Two parcels with a trip of 115 m ended `carrier_lost` about 520 s after their pickups, while their vehicles were still driving. With a trip of 45 m both were delivered, after 280 s.

## Cause
`induct/outcomes/trip_allowances.py` worked a trip out from the robot's usual speed, which is eight times that of a crawl. A carrier that an induct station hears gets more time, but these were out of range.

## Fix
A station adds the time for which its plan crawls to each trip, as it does an emergency stop, up to `standstill_max_s`.

## Test
`tests/grants/test_crawling_vehicles.py` sends one parcel on that trip. It also kills a carrier in a crawl that never ends, and that task still gets an outcome.

## Cost
During a crawl, a dead carrier's task ends up to 30 minutes later. A trip that takes over about 40 minutes at a crawl is still given up.
