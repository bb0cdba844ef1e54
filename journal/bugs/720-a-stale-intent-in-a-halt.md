# 720. A station renames a parcel in a fleet that has long stood still

## How it showed
A simulation of merge.toml broke promise 3. A station named another robot 28 s into the halt, and dozens of bids followed.

## Cause
This was inferred from that history, and then shown in a story. The station had missed the advert in which an inbound robot said that it had stopped, and renewals are not relayed.
When the old intent came within 9 s of its arrival, the station gave that robot the first parcel.

## Fix
A station doesn't reorder while every one of its claimants is halted. A robot that can drive outbids those by itself.

## Test
`test_a_halted_fleet_stays_at_rest_though_a_station_has_missed_that_an_inbound_robot_stopped` in `tests/auction/test_bids_ahead.py`.
