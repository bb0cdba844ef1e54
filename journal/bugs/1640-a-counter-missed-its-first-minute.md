# 1640. Every parcel of a counter's first minute ended `unconfirmed`

## How it showed
The tester of the last transfer fixes ran a site whose only sensor was a chute's counter. The parcels of about the station's first 80 s all ended `unconfirmed`.

## Cause
A drop that was ordered before the start may still come, so a counter credits no parcel for a minute. A node that can't know should wait, but the station unloaded anyway.

## Fix
A chute's driver says whether it `can_tell`. Until then the station asks for no permit for a carrier whose word would not count, unless its battery is low.

## Test
`test_a_parcel_that_only_a_counter_can_show_waits_until_that_can_tell`, and the test after it.

## Cost
Such carriers wait until 63 s and one lift after each start of the eject station. A driver from another package has to pass `can_tell` on.

## What was tried and failed
Nothing failed. A note of an orderly stop could spare the wait, but it was not tried, since a disk may come back old.
