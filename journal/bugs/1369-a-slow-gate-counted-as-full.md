# 1369. A chute that was slow to open counted as full

## How it showed
The tester of the last fixes gave a chute's driver an `open` of 4 s. Every parcel went to its overflow. The fix of bug 1150 had brought this.

## Cause
A driver that had given no reading for 3 s counted as stuck, even while it was carrying out an order, which the documents allow to wait.

## Fix
A driver that is busy with an order, and has not failed, has 15 s before its chute counts as full. `skerry status` still names it after 3 s.

## Test
`test_a_chute_that_is_slow_to_open_never_counts_as_full`, and the test after it.

## Cost
A carrier waits 12 s longer at a chute whose driver hangs in an order.

## What was tried and failed
Nothing failed.
