# 210. A suspended node revives a claim (partly fixed)

## How it showed
In a story, a robot's monotonic clock stands still for 30 s, while the claimant of a waiting parcel dies. When it runs again, everybody names the dead robot for one more lease.

## Cause
The fix of [63](63-a-jump-of-the-clock-ends-every-lease.md) brought this in. The robot takes the time that it has missed for a jump, and moves its old leases along. A paused process is not affected, since its clock runs on.

## Fix
A deployed node now runs on Linux's `CLOCK_BOOTTIME`, which counts a suspend. That was not tried on a computer that really sleeps.
What is left is a node whose every monotonic clock stands still, as a virtual machine's can.

## Test
`test_a_node_whose_clock_stood_still_revives_no_claim` in `tests/auction/test_leases.py`, an expected failure, shows what is left. `tests/runtime/test_node_clock.py` holds which clock a node reads.

## Cost
None.

## What was tried and failed
Nothing else was built. To a node whose clocks all stood still, the fleet looks just like an island with a later clock. It could stop moving leases, but that is bug 63 again.

A second look changed no code. No fix can be complete: a node that wakes and hears nobody can't know that time has passed, so it names the dead robot for the rest of the lease.
What could be ended is the spreading of that claim to others. Three ways were weighed, and none was built.

| way | why not |
| --- | --- |
| Take it for a freeze if a recent neighbour is suddenly ahead, and doesn't say that it has jumped. | It would pass the test, whose robots are parked. On a working floor a node wakes among strangers. |
| Have the nodes that saw the claim lapse overrule it. | A moved claim looks like a new bid, and every node would name the robot until it was overruled. |
| Give each logical clock a random name, which its followers take over. A later time under the node's own name means that time has really passed. | It fails only if the fleet has jumped during the freeze too, so it is the one to try. But names have to become one when clocks meet without a jump, which takes a field in every frame. |
