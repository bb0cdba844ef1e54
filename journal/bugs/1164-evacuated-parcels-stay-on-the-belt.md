# 1164. Evacuated parcels stayed on the belt of a station with a new disk

## How it showed
The tester of the chutes evacuated a station with a random-access belt, and started it with an empty disk. Its cancelled parcels were not diverted.

## Cause
The station asked for the diversions, but the belt passed one of an unlisted parcel on only if it was first-in, first-out.

## Fix
That of [1105](1105-a-lost-belt-file-forgets-a-cancel.md): the parcels are listed again, and diverted as any other. On a random-access belt that covers an evacuation's cancellations and the latest 64 other outcomes, since a crash may have lost their orders.

## Test
`test_any_other_belt_diverts_them_at_once`.

## Cost
Up to 64 needless commands after a lost file.

## What was tried and failed
Nothing failed.
