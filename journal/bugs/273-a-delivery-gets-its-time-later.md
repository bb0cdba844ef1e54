# 273. A delivery is told with no time, and later with one (open)

## How it showed
The site audit's `carrier-reports-first` cuts an eject station from the induct stations in a drop. The task read `delivered` with `ended_at` null, and once the cut had healed, with a time.
`random-faults` shows it too. The stream gave the outcome once, with no time, so a client's copy differs from the station's for good. That breaks C8 as the audit has judged it since bug 115: all answers give the same outcome, with its times.
`bad-disks` and `no-descriptors` show the same of `picked_up_at`: the mirrors told a delivery while its station could not save, and that station added the time afterwards.
State, reason, robot and chute never changed. `carrier-reports-first` broke nothing at 7669aca.

## Cause
Not looked into. integration.md describes the behaviour.

## Fix
None yet.

## Test
`test_a_delivery_that_its_carrier_reported_reads_the_same_once_the_receipt_has_come` in `tests/induct/test_quorum_read.py`, expected to fail.
`test_a_delivery_that_its_carrier_reported_gets_its_time_from_the_receipt`, beside it, asks for the present behaviour.

## Cost
None.

## What was tried and failed
Nothing.
