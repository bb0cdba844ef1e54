# 1552. The only robot that could carry a waiting parcel was removed with no objection

The tester of the operator's tools saw it once. The parcel would wait for an hour, and end `no_robot`. Taking the capability away had the same effect.

## Cause
A plan that strands parcels needs the operator's consent. The review looked only for the parcels that a robot claimed or carried.

## Fix
If a plan leaves no robot with some set of capabilities that one had, the review reads the waiting tasks. It objects if no robot meets the requirements of one, unless `--accept no-robot` is given.
A task that is saved between the review and the plan's arrival is not seen, and still ends `no_robot`.

## Test
`test_a_waiting_parcel_loses_its_only_robot_only_if_that_is_accepted`.

## Cost
Such a change reads the open tasks once more.
