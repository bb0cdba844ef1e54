# 1593. A robot whose syncs failed slowly heard no new plan

The tester of the plan's checks found it, on real processes. Its syncs took 1.5 s and then failed. A minute after `keys rotate --now`, it still used the revoked key.

## Cause
Since the fix of bug 225, the bidder reads the radio during a sync. It threw away the frames about plans, and this robot was nearly always in a sync.

## Fix
Those frames wait for the robot's next step (`SharedRadio`), as they once did in the socket.

## Test
`test_frames_about_plans_wait_for_the_end_of_a_sync`.

## Cost
A robot keeps up to 4,096 frames during a sync, and makes one more list in each step. That was not measured.
