# 539. After a fork, a task can read `delivered` at a chute that its parcel never reached (open)

## How it showed
A tester who attacked the fixes of bugs 500 to 505 found it, on real processes. The winning side of a fork redirected a task, and the losing side delivered it to the first chute. After the heal it named the second. A parcel that was still on its way went to a reject lane.

## Cause
The losing side's outcome or pickup is joined with the winning side's route, which has the higher version.

## Fix
None yet. **A fix is left to try:** a pickup that is taken back could bring its chute with it, under a yet higher version. That must not trust a mirror that has the delivery and has missed a redirect.

## Test
`test_a_delivery_of_the_losing_side_names_the_chute_that_the_parcel_reached` in `tests/ledger/test_set_aside_rows.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Nothing was tried.
