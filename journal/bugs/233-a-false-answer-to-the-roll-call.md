# 233. A captured robot claimed every parcel of a lone station at its start

## How it showed
On the fake site, a robot that had agreed to no loading answered the roll call of [79](79-a-lone-station-restored-whole.md) with the holds of both waiting parcels. Both tasks ended `unconfirmed`. A plain restart of the station was enough.

## Cause
A hold's name followed from the task's id alone, which the radio tells.

## Fix
The station names the hold, with the task, the robot and a secret of its own, and sends the name in its `Ask`. So a robot can claim only a parcel that it was asked to load, which it could as well accept and keep.

## Test
`test_a_captured_robot_cannot_tell_a_lone_station_that_it_has_parcels_that_it_was_never_offered` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix.

## Cost
`Ask` has one more field. A station whose key has changed doesn't recognise earlier holds that its belt's file has forgotten.

## What was tried and failed
Nothing failed.
