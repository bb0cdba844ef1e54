# 268. A jump ends the leases at a later plan's station

## How it showed
A table that held a claim at a station which only a later plan has lost it in a jump of the logical clock, and kept all others.

## Cause
The fixes of bugs 61 and [63](63-a-jump-of-the-clock-ends-every-lease.md) were written side by side. `ClaimTable.carry_over` went through the stations of the node's own plan.

## Fix
It goes through every belt that the table holds.

## Test
`test_a_jump_moves_the_leases_at_a_station_that_only_a_later_plan_has` in `tests/auction/test_leases.py`.

## Cost
None.

## What was tried and failed
Nothing failed.
