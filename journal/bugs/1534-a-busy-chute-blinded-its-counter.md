# 1534. A busy chute blinded its own counter

## How it showed
The tester of the promises had two carriers with no load sensors come to a chute together. One's parcel had fallen off. The counter counted one, and both read `delivered`.

## Cause
A counter can tell only while one drop is due. The berth counted as free `handling_s` after the order, which is just before the vehicle says that it has finished, and only a finished drop held the next back.
By reading, an unloading that stays in doubt for good also kept every later count from being credited.

## Fix
The next drop also waits for one that is under way, for up to 10 s beyond its time. And a parcel is no longer awaited a minute after its vehicle has made its drop.

## Test
`test_the_next_drop_waits_for_one_that_takes_longer_than_planned`, and `test_a_parcel_that_fell_off_does_not_blind_it_for_good`. Both fail without the fix.

## Cost
A drop waits up to 10 s behind one whose robot has died. The counter then can't tell until that robot is back, or the station restarts.

## What was tried and failed
The old doubt was first taken for the cause. Mending that alone left the tester's script failing.
