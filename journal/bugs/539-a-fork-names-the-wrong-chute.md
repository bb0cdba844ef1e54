# 539. After a fork, a task read `delivered` at a chute that its parcel never reached

## How it showed
A tester who attacked the fixes of bugs 500 to 505 found it, on real processes. The winning side of a fork redirected a task, and the losing side delivered it to the first chute. After the heal it named the second. A parcel that was still on its way went to a reject lane.

## Cause
The losing side's outcome or pickup is joined with the winning side's route, which has the higher version.

## Fix
A delivery that is taken back brings its chute with it, under a version above both sides' (`salvage.route_taken`). So does a pickup that names its carrier, if the task has had no carrier here.
A mirror can't have the delivery and lack the redirect before it: rows travel whole, and a receipt counts only for a row that names its chute. A pickup with no carrier was only inferred from a scan, so it changes no route.

## Test
`test_a_delivery_of_the_losing_side_names_the_chute_that_the_parcel_reached` and `test_a_parcel_that_the_losing_side_has_handed_over_goes_to_the_chute_on_its_label` in `tests/ledger/test_set_aside_rows.py`, which were seen to fail without the fix. Both stories of the tester's script pass too.

## Cost
The winning side's redirect got 200, and has no effect. The parcel had left with the other label, and the task now says so.

## What is left
A loading that was under way was missed: see [554](554-a-loading-under-way-keeps-the-wrong-chute.md).
A pickup that only written-off stations hold is still not taken, so its parcel may go to a reject lane. That is part of [bug 6](06-stations-written-off-behind-a-cut.md).
