# 210. A suspended node revives a claim

## How it showed
In a story, a robot's monotonic clock stands still for 30 s, while the claimant of a waiting parcel dies. When it runs again, everybody names the dead robot for one more lease.

## Cause
The fix of [63](63-a-jump-of-the-clock-ends-every-lease.md) brought this in. The robot takes the time that it has missed for a jump, and moves its old leases along. A paused process is not affected, since its clock runs on.

## Fix
None yet.

## Test
`test_a_node_whose_clock_stood_still_revives_no_claim` in `tests/auction/test_leases.py`, an expected failure.

## Cost
None.

## What was tried and failed
Nothing was tried. A clock that counts a suspend, such as Linux's `CLOCK_BOOTTIME`, would mend it for a computer, but perhaps not for a paused virtual machine.
