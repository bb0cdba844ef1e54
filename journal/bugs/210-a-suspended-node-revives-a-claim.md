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
