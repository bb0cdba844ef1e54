# 1800. A chute that stops unheard keeps its permit (open)

## How it showed
The developer who fixed [1761](1761-a-stop-kept-a-lapsed-visits-permit.md) saw it in 3 of 300 simulated stops. The carrier waits at the stopped chute, though another is free.

## Cause
The station repeats its release for 0.7 s. If no replica hears that, the ledger sees just what it would after a crash in the unloading, and must send the parcel to no other chute.

## Fix
None has been tried. The stop could wait for an acknowledgement, which would cover a short cut. But a stop must end, so a longer cut would still have this result.

## Test
`test_and_one_that_is_cut_off_during_its_whole_stop` is expected to fail.

## Cost
None, as nothing has changed.

## Why it stays
The replicas hear nothing from a chute that has stopped behind a cut, and nothing from one that has crashed after a drop. A permit for another chute could then make one task read delivered at the wrong chute.
