# 1122. With no sensor anywhere, a pick of nothing reads `delivered` (open)

## How it showed
The reviewer of the documents found it among the things that no node can know.

## Cause
A vehicle that lifts a parcel and one that lifts nothing send the same signals, if neither it nor the belt nor the chute has a sensor. The vehicle's word counts.

## Fix
None for a path with no sensor at all. One sensor anywhere is now enough: see [1101](1101-a-parcel-that-has-not-come-is-lifted.md).

## Test
`tests/vehicles/test_what_no_sensor_shows.py`, as an expected failure.

## What was tried and failed
Every unloading was made to need a sensor. Then no parcel of a vehicle without one is ever `delivered` at a chute without one: 8 of the 16 cases with no fault in `test_restarts_in_a_loading.py` failed, and the README's first site is such a site.

What is left to try is a refusal: a real vehicle with no load sensor gets no parcel at a blind belt unless the plan accepts that. That needs a new field of the plan, and an upgrade step for such sites.
