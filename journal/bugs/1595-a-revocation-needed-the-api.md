# 1595. Revoking a robot with a capability of its own needed the API

The tester of the plan's checks found it, on real processes. With a stale token, `keys revoke R --accept stranded:R` exited with 2.

## Cause
The fix of bug 1552 made the review read the waiting tasks, for urgent revocations too.

## Fix
`keys revoke` always accepts `no-robot`. A waiting parcel is no reason to go on trusting a stolen robot. `plan apply` objects as before.

## Test
`test_a_robot_with_a_capability_of_its_own_is_revoked_without_the_api`.

## Cost
A parcel that only the revoked robot could carry ends `no_robot`, unless another such robot is added in time.
