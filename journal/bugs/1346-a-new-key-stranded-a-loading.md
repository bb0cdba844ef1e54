# 1346. A station's new key stranded the loading that it had begun

## How it showed
The tester of the operator's tools replaced a station that had died in a loading. The task ended `unconfirmed`, with its parcel on the belt.

## Cause
All that is needed to resume a loading should be in the ledger. But the hold's name was worked out from the station's key, so the vehicle was asked about a hold that it had never given.

## Fix
The row keeps the name with its carrier. An earlier release's row has none, and the key then gives it as before.

## Test
`test_a_replaced_station_resumes_its_loading`.

## Cost
Ten bytes in a row, and no further commit.

## What was tried and failed
Nothing failed.
