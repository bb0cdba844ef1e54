# 1822. A belt with several berths gives a parcel up with its robot

## How it showed
The fuzzer found it, in seed 747010 at commit 5e405653. A station with three berths crashed just after a robot had agreed to a loading, and was down for 43 s. The robot ran flat before it came back.
The task ended `no_robot` 30 s later, though other robots were free. Promise 1 gives up no parcel that a robot could fetch.

## Cause
A loading whose vehicle may have been told to lift goes to another robot only if the belt withdraws the parcel. Only a belt with one berth does so (`transfer/withdrawal.py`). With more, the loading waits for `give_up_s`, and then ends.

## Fix
A belt with several berths withdraws the parcel too, and the first vehicle becomes a rival ([the way back](../2640-numbered-loadings.md)). If that vehicle takes the parcel after all, its old number gets no permit, and the second vehicle's empty pick counts for nothing.

## Test
`test_a_parcel_whose_robot_never_comes_back_for_it_goes_to_another`, and `test_it_is_not_delivered_if_the_first_vehicle_takes_it_after_all`.

## Cost
A site with `trust_lifts` and only a belt's sensor carries the parcel to its chute, but ends it `unconfirmed`, as in [1847](1847-a-pick-beside-a-crashed-robot-ends-unconfirmed.md). A vehicle that lifts late without its robot can now get its own parcel after the ledger has named another carrier. Before, it could get only a later parcel.
