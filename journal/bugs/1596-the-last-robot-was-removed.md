# 1596. The last robot was removed with no objection

The tester of the plan's checks found it, on real processes. A parcel that required nothing was waiting.

## Cause
The review took it that any fleet meets an empty set of requirements, even a fleet of no robots.

## Fix
It goes by the plan's robots alone, so `plan apply` objects. `keys revoke` does not: see [1595](1595-a-revocation-needed-the-api.md).

## Test
`test_a_parcel_that_requires_nothing_still_needs_one_robot`.

## Cost
Such a change reads the open tasks once more.
