# 1933. A retired station's parcel reads `waiting` on its way

## How it showed
A reviewer of the fix for bug 1681 named it. All the disks of a ledger went back, its station was retired, and the loss was accepted. A parcel that a robot was carrying then read `waiting` until its task was given up.

## Cause
That fix covered only a station's own ledger, since a retired one loads nothing. But its answers were still those of the old disks.

## Fix
The sequencer of a retired station's ledger that says `lost` ends each old task that has no pickup as `unconfirmed`, when it takes office. An acceptance at any replica waits until that is committed.
The token stays valid, so a parcel that is on its way is still delivered.

## Test
`tests/runtime/test_accepted_loss.py`.

## Cost
None. Those tasks already ended `unconfirmed`, but minutes later.
