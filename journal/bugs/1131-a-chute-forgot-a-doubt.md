# 1131. A chute forgot a doubt, and its parcel ended `carrier_lost`

## How it showed
A reviewer found it admitted in the journal. A chute with 256 unloadings in doubt forgets those of a revoked robot.

## Cause
Nothing may be concluded from a record that has been dropped. The chute still told the ledger that this incarnation had not unloaded the parcel.

## Fix
A doubt that is forgotten counts like a receipt that is pruned: the chute no longer speaks for permits up to that one.

## Test
`tests/runtime/test_a_chute_keeps_its_doubts.py`.

## Cost
None below that bound.

## What was tried and failed
Nothing failed.
