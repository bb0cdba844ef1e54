# 237. A sound vehicle's pick counted against another loading

## How it showed
In fuzz seed 185000092 two loadings ended `unconfirmed` 25.6 s after their robot ran flat, where `give_up_s` is 28. With the fix it is 28.2 s and 28.6 s.

## Cause
While a vehicle picks, its file names the parcel and its sensor shows none. It took that for a fault, and stopped saying that it would come for the others ([85](85-a-loading-given-up-while-its-vehicle-is-coming.md)).

## Fix
During a lift the sensor need not agree with the file.

## Test
`test_nor_does_the_time_count_in_which_it_picks_another_parcel` in `tests/runtime/test_transfers.py`. It fails without the fix.

## Cost
None.

## What was tried and failed
Nothing failed.

## Attempt to break it
The seed still failed with the fix, by a fault of the checker: [280](280-the-checker-blames-a-flat-vehicles-station.md).
