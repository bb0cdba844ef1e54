# 1822. A belt with several berths gives a parcel up with its robot (open)

## How it showed
The fuzzer found it, in seed 747010 at commit 5e405653. A station with three berths crashed just after a robot had agreed to a loading, and was down for 43 s. The robot ran flat before it came back.
The task ended `no_robot` 30 s later, though other robots were free. Promise 1 gives up no parcel that a robot could fetch.

## Cause
A loading whose vehicle may have been told to lift goes to another robot only if the belt withdraws the parcel. Only a belt with one berth does so (`transfer/withdrawal.py`). With more, the loading waits for `give_up_s`, and then ends.

## Fix
None yet. The rule can't just be dropped: a vehicle whose robot is dead may finish its pick in one berth while the parcel is presented for another. `tests/transfer/test_withdrawal_model.py` shows that.
The station would need proof that the first vehicle stands in none of its berths.

## Test
`test_a_parcel_whose_robot_never_comes_back_for_it_goes_to_another` passes with one berth, and is expected to fail with two.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing was tried.
