# 153. The ledger of a retired station never said `lost`

## How it showed
On three hosts, a station was retired, and then all three replicas of its ledger got empty disks. That is beyond the bound, but they noticed it, and still answered 404 for a saved task.

## Cause
Only the loss of the owner's disk made a gap, and a retired owner is no member.

## Fix
A ledger also has a gap if the disks of all its members are lost.

## Test
`test_a_retired_station_s_ledger_that_has_lost_every_copy_says_so` in `tests/ledger/test_three_replicas.py`.

## Cost
Such a ledger answers 503 for unknown ids until an operator accepts the loss.

## What was tried and failed
Nothing. If no other station remembers the ledger, or the disks are old ones, nobody can tell.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.
