# 1494. A loading is given up while its belt's controller is silent

This bug is open, and no fix has been tried. The fuzzer found it, in seed 800000047.

The controller restarts in a pick, so the vehicle gets no parcel, and the belt can't show that it still has it. That time counts towards `give_up_s`, and the task ends `unconfirmed`.
That is no false answer, but the station could wait, as it does for a head that can't be read (bug 1144).

The checker was first taught to excuse this. The tester of the checks showed that promise 1 has no such exception, so that was undone.

`test_a_loading_waits_for_a_controller_that_falls_silent_in_its_pick` shows it.
