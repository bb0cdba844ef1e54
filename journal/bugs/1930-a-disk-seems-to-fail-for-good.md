# 1930. A disk seems to fail for good

## How it showed
A campaign of the fuzzer found it, in 160419155. A lone station said for 7,500 s that its disk was failing, though the fault had lasted 9 s, and three tasks never ended.

## Cause
A write failed during the station's recovery, and a new plan then made it wait for its eject stations again. No replica takes a step during that wait, so the write was never tried again.
The station's health went on naming the disk, and hid that it needed an operator to confirm the plan.

## Fix
A station that waits for its eject stations repeats its failed writes (`LocalReplicas.step`).

## Test
`tests/site_plan/test_waits_for_eject_stations.py`, and the seed in `tests/fuzz/test_waits_of_the_ledger.py`.

## Cost
None while the disk works.
