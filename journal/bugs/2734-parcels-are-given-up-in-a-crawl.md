# 2734. Sound parcels are given up during a long crawl

This bug is open.

## How it showed
A plan made the vehicles crawl, and its roll call could not end, since one robot was off. Two parcels with a trip of 115 m ended `carrier_lost` about 520 s after their pickups, while their vehicles were still driving. With a trip of 45 m both were delivered, after 280 s.

## Cause
`induct/outcomes/trip_allowances.py` works a trip out from the robot's usual speed, which is eight times that of a crawl. A carrier that an induct station hears gets more time, but these were out of range.

## What a fix needs
A station should count the time for which its plan crawls as it counts an emergency stop. The ports don't yet tell a node that its plan crawls, and the checker's limits for a dead carrier would have to allow for it.

## Test
`tests/grants/test_crawling_vehicles.py` sends one parcel on that trip.
