# 1960. A state with no date counts as new (open)

## How it showed
The fixer of the transfers saw that the fix of [1921](1921-a-stalled-link-made-old-states-new.md) leaves it. On virtual time, a vehicle sends no `timestamp`, and its pick fails with the parcel aboard. Its sensor lags by 2.5 s and its link by 2.9 s, and it is told to pick again. With timestamps it is not.
We expected a false `delivered` too, for a parcel that falls just before its chute. In six such stories, with stalls of 6 to 25 s, the task ended `unconfirmed` or `carrier_lost`.

## Cause
Nothing then shows how long a state was on its way, and `Polling._date` takes it for new.

## Fix
None has been tried. VDA 5050 requires the timestamp, so the driver could refuse such a vehicle. But 0.3.0 works with one, and it would then get no work at all.

## Test
`test_nor_if_the_vehicle_dates_no_state` is expected to fail.

## Cost
None, as nothing has changed.
