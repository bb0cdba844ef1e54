# 1932. One scan decides at an accepted loss

## How it showed
A reviewer of the fix for bug 1681 named it. A parcel was diverted as `unconfirmed`, though the belt's scanner had shown it after the loss.

## Cause
Only the scan at the moment of the acceptance counted. A scanner may miss a parcel, and the belt's scan leaves out one that is being loaded.

## Fix
The scan at the start of the epoch counts too. A loss that comes to light always begins a new epoch, so no lost history can have loaded a parcel that this scan showed.

## Test
`tests/runtime/test_accepted_loss.py`.

## Cost
The station keeps the ids of one belt's queue.

## What was tried and failed
At first any parcel in that scan counted. But a driver that has yet to be read shows all that the belt's file lists ([1936](1936-an-unread-scanner-counts-as-a-witness.md)).
