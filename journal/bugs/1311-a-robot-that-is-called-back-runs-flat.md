# 1311. A robot that was called back for a loading ran flat

## How it showed
The tester of the core cut a dock link as a robot was told to pick. The robot carried another parcel, came back with too little charge, and stopped for good with the first one aboard.

## Cause
Only the bidder knew the guard. A vehicle renewed a hold whatever its charge, and a hold outranks the robot's own goal.

## Fix
A vehicle renews a loading's hold only if its charge covers the way back, the dock's longest errand and the allowance. Until then it says that it will come, and its robot charges. A belt that can withdraw the parcel gives it to another robot.

## Test
`tests/transfer/test_charge_for_a_loading.py`.

## Cost
Such a loading waits for the charge.

## What was tried and failed
Nothing failed.
