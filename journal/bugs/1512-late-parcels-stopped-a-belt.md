# 1512. A steady flow of late parcels stopped a belt

## How it showed
The tester of the connectors submitted a parcel every 5 s, each of which reached a Modbus belt 8 s later. Nothing was loaded for 80 s, until the belt was full.

## Cause
The rule is that no parcel on a belt starves. Each absence made all parcels that had ever been absent rest, and so the newest, which was still on its way, was always the only one on offer.

## Fix
One rule replaces that common rest, and the loss of priority of [1366](1366-a-late-parcel-starves-behind-absent-ones.md). A parcel that its belt has lacked goes to the back of the line, whatever its priority. It gets its own rank again after one to four pickups of others: one for each of its absences, and one for each parcel that is as urgent (`Ranking.send_to_the_back`).

## Test
`tests/transfer/test_late_parcels.py`, all of which fail without the fix.

## Cost
A new parcel may wait for one try of 4 s at each absent one, where it used to wait for one in all.

## What was tried and failed
At first it stayed at the back for as many loadings as there were parcels, which was [bug 1541](1541-an-urgent-late-parcel-left-last.md).
