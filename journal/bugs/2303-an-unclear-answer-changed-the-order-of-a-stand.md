# 2303. A stand that was filled out of order gave false deliveries

## Who found it
A tester, on real processes.

## How it showed
A station's mirrors paused for 4 s, and A's submission got 503. B then got 201, and was put on the stand. A was repeated, got 200, and was put behind B. Both read `delivered`, each in the other's chute. In bug 2140, a late pick or a parcel that was taken off shifted the line in the same way.

## Cause
Nothing at a blind stand shows which parcel a pick gets, and any belt without a driver was such a stand.

## Fix
A blind stand loads only vehicles that check the barcode, and `skerry status` says what to do about any other (`Pairing.lacks_a_reader`). The operator can accept the risk `blind-stand`, under which both bugs remain. [The design](../4320-what-a-stand-needs.md) has an entry of its own.

## Test
`tests/induct/test_readers_at_a_stand.py`, and the fuzzer's `SLIP_SEEDS`, in which the person swaps parcels and puts on strays.

## Cost
A site with stands needs one setting or one accepted risk.

## What else was weighed
0.5.0 changed only the manual, which left the default wrong. A station could hold back a task that it has answered with 503, but it can't know of a 201 that was lost on its way.
