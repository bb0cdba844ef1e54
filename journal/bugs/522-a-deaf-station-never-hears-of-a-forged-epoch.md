# 522. A deaf station never heard of a forged epoch

## How it showed
A tester suspected it, and a story showed it. A captured robot forged a later epoch, with no parcel, in the name of a station whose radio heard nothing. After the revocation the fleet still ignored that station's listings. Its parcels could leave only by awards at the dock.

## Cause
Such a station learns of records in its name only from the claims of robots that dock, and an epoch without parcels has none.

## Fix
A robot's dock message has an empty record with the latest epoch that it knows of the station that last spoke to it. The station overrules a later epoch as it does by radio.

## Test
`test_a_deaf_station_overrules_a_forged_epoch_without_parcels_once_a_robot_docks` in `tests/auction/test_revocation.py`, which was seen to fail without the fix.

## Cost
One record in each dock message of a robot. The format is the same.

## What was tried and failed
Nothing.
