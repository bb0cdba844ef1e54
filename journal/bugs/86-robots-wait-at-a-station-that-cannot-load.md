# 86. The fleet waited for ever at a station that could not commit a carrier

## How it showed
In fuzz seed 100000747 a station was cut from the wire for good, and a robot then agreed to load there. The other robot came too, and stayed. A parcel at a sound station was never picked up.

## Cause
A stand's loading waits until its carrier is committed, and no other starts meanwhile. But the station went on telling robots that it was open.

## Fix
While a loading waits for the ledger, the station's `Welcome` says that it is not open. After 3 s of that a robot looks elsewhere, as it does at any silent dock.

## Test
`test_a_station_that_cannot_commit_a_carrier_tells_the_robots_to_look_elsewhere` in `tests/runtime/test_transfers.py`. The seed passes.

## Cost
After a split of the wire that lasts over 3 s, robots have to drive back to such a station.

## What was tried and failed
Nothing.

## Attempt to break it
The station was restarted behind the cut, with its belt's file kept, old or empty. Robots looked elsewhere, and all parcels were delivered afterwards.
