# 1495. A robot stayed a belt's rival after it was back

## How it showed
The fuzzer's last check found it in seeds 800000047 and 800000145. After all faults had ended, parcels that went down their chutes ended `unconfirmed`.

## Cause
Since the fix of bug 1356, a belt with several berths distrusts its sensor once a pick has been given up, because that vehicle may yet lift by itself. That lasted until the same robot was loaded there again.

## Fix
The belt now asks such a robot each second, and trusts its sensor again once that has answered.

## Test
`test_a_robot_that_is_back_from_a_pick_that_was_given_up_leaves_no_later_parcel_in_doubt` fails without the fix.

## Cost
One signal a second for each rival.
