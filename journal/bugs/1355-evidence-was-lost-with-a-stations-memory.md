# 1355. A missed pick read `delivered` if its station died in it

## How it showed
The tester of the hardware killed an induct station in a pick that got no parcel. A mirror permitted the unloading, and the task read `delivered`.

## Cause
Lack of evidence must not count as evidence. A row was marked only once a running station had noticed that its belt had missed the pick, so an unmarked row counted as seen.

## Fix
A belt that has a sensor marks the row together with its carrier, before any lift. Only evidence lifts the mark ([1122](1122-no-sensor-anywhere.md)). The separate write of the mark, and the permit's copy of it, are gone.

## Test
`test_a_missed_pick_is_not_delivered_if_its_station_dies_in_it`, and `test_what_a_vehicle_has_seen_outlasts_both_of_its_stations`.

## Cost
No further commit. Where the belt has the only sensor, the outcome waits for the station. That gives its belt 10 s to show the pick, and otherwise ends the task `unconfirmed`.

## What was tried and failed
The first version brought [bug 1493](1493-a-belt-stopped-watching-too-soon.md).
