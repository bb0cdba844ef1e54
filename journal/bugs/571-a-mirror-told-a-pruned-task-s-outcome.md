# 571. With one link cut, a mirror said `delivered` of a parcel that waited on the belt

## How it showed
A tester found it on real processes. The link between a station and one mirror was cut. The station pruned a delivered task, and saved a new one with the same barcode and attempt. A read at the mirror that named the attempt got the former task.

## Cause
A final outcome of a named attempt was told without asking anybody, since nothing can follow it. But once it is pruned, a new task can have its name.

## Fix
A mirror first asks a read quorum, whose answers bring it the horizon and the new row. If no quorum has answered after 1 s, it tells the outcome only if that is younger than `retention_s` by the wall clock.
The station itself does the pruning, so it tells such an outcome at once. For an older one it asks a quorum too, since a spare may have replaced it. What remains is [bug 572](572-an-outcome-that-was-pruned-early.md).

## Test
`TestABarcodeComesAgain` in `tests/induct/test_pruning_at_mirrors.py`. Four of its cases were seen to fail without the fix. Three more hold that the mirrors of a dead station still tell outcomes.

## Cost
Such a read at a mirror takes a round trip, or 1 s if there is no read quorum, as at the only mirror of a dead station.
With no read quorum, an outcome that is older than `retention_s` gets 503, where it was told before. So does one that has no time at all, or whose time is that far from the replica's clock.
The replica can't tell a dead station from one that has gone on without it. No outcome is lost by this, since outcomes don't age while their ledger can't commit.

## What was tried and failed
Nothing.
