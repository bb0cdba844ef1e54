# 4291. A cancelled drop at a reject lane counted as an empty deck

The tester of lifts found it, with default settings. A parcel slid off its sensor, and the robot was restarted in the drop at the reject lane. The next parcel was put on top, and both went down one chute.

Since [4056](4056-an-emptied-robot-could-not-work-again.md), any `FAILED` spared a vehicle that drop, even one that followed Skerry's own cancel. It now counts only if the vehicle has said `FAILED` or `RETRIABLE` before any cancel, stop, restart or broken connection.

The test is `test_a_drop_at_a_reject_lane_that_is_cancelled_is_made_again`. The cost is one more drop after such an interruption.
