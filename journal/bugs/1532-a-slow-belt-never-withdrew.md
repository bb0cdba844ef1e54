# 1532. A slow belt never got a loading withdrawn

## How it showed
The second tester of the promises gave a controller 0.8 s for each command. A sound parcel ended `no_robot`.

## Cause
A sight of a waiting parcel lapses after 1.5 s, since a vehicle may have taken it. A reading of a withdrawn parcel took 1.6 s, so it never counted.

## Fix
No vehicle can take a withdrawn parcel, so such a sight lasts as long as any other reading.

## Test
`test_a_slow_belt_still_shows_a_parcel_that_it_has_withdrawn`.

## Cost
None.

## What was tried and failed
Nothing failed.
