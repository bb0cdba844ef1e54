# 1681. A second pickup after an accepted loss (open)

## How it showed
The ledger's fixer ran the audit's story `lone-station-restored`. Once the loss was accepted, a parcel on its way read `waiting`, and a second pickup was ordered.

## Cause
The ledger and the belt's file both went back to before the pickup. The station withholds such tasks only until the loss is accepted.

## Fix
None has been tried.

## Test
Only that story shows it. It has no marked test yet.

## Cost
None, as nothing has changed.
