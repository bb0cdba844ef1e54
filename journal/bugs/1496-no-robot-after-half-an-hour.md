# 1496. A loading that was put off ends `no_robot` after half an hour

This bug is open, and no fix has been tried. Fuzz seed 500810333 showed it when it was run on, until its history shifted.

A robot agrees to a loading, does other work first, and never comes back, since a dead robot holds the only charger. The loading is given up after `standstill_max_s`.
The belt sees the parcel, so `no_robot` is true, but promise 1 gives that outcome only after an hour.

The checker was first taught to excuse this. The tester of the plans showed that no page allows it, so that was undone.

`test_a_loading_that_was_put_off_ends_no_robot_only_after_no_robot_s` shows it.
