# 1534. A busy chute blinded its own counter

## How it showed
The tester of the promises had two carriers with no load sensors come to a chute together. One's parcel had fallen off. The counter counted one, and both read `delivered`.

## Cause
A counter can tell only while one drop is due. The berth counted as free `handling_s` after the order, which is just before the vehicle says that it has finished, and only a finished drop held the next back.
By reading, an unloading that stays in doubt for good also kept every later count from being credited.

## Fix
The next drop also waits for one that is under way, for up to 10 s beyond its time. And only the parcels whose drops are due compete for a count. One that is long overdue still becomes "can't tell" by any count, so it never ends `carrier_lost`.

## Test
`test_the_next_drop_waits_for_one_that_takes_longer_than_planned`, and two rows of `test_a_count_is_credited_only_to_the_one_parcel_that_can_have_caused_it`. Both fail without the fix.

## Cost
A drop waits up to 10 s behind one whose robot has died. A vehicle that drops by itself, over a minute after its order and during another's drop, has its count credited to that other.

## What was tried and failed
The old doubt was first taken for the cause. Mending that alone left the tester's script failing.
