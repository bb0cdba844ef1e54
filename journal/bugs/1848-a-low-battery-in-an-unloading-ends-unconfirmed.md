# 1848. A low battery in an unloading ends unconfirmed (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 100410105. A parcel in a reject lane ends `unconfirmed`, and not `carrier_lost`.

## Cause
The chute has no sensor. It orders the drop at 87 s, and the vehicle's signals are lost until 119 s. At 116 s the robot uses the reject lane, since its battery is low. From 125 s on, at the latest, the vehicle tells the chute that it has made no drop.

A robot's word alone never makes a parcel `carrier_lost`, so the unloading stays in doubt until its token is voided. Promise 1 allows `unconfirmed` if a vehicle denies a lift. But the checker's `_never_told` expects a vehicle whose faults have ended to finish its transfer, which one that has rejected its parcel can't.

## Fix
None. The station seems to keep its promise, and it is the checker that lacks the rule.

## Test
`test_a_carrier_that_misses_the_order_to_drop_leaves_no_doubt_once_it_is_heard_again` is expected to fail. Its control, with a battery that outlasts the lost signals, passes. Later changes gave the seed another history, in which it passes.

## Cost
None, as nothing has changed.

## Why it stays
A robot in false hands can make the drop and then deny it, and a chute with no sensor sees the same in both histories. So `carrier_lost` could be false.
