# 1495. A robot stays a belt's rival after it is back

This bug is open, and no fix has been tried. The fuzzer's last check found it in seeds 800000047 and 800000145, after all faults had ended.

Since the fix of bug 1356, a belt with several berths distrusts its sensor once a pick has been given up, because that vehicle may yet lift by itself. That lasts until the same robot is loaded there again, even if it has long been back.
Meanwhile each parcel that no other sensor sees ends `unconfirmed`. No answer is false.

`test_a_robot_that_is_back_from_a_pick_that_was_given_up_leaves_no_later_parcel_in_doubt` shows it.
