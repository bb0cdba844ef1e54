# 1496. A loading that was put off ended `no_robot` after half an hour

## How it showed
Fuzz seed 500810333 showed it when it was run on. A robot agreed to a loading, did other work first, and never came back, since a dead robot held the only charger.

## Cause
Promise 1 gives `no_robot` only after `no_robot_s`. A loading could be put off only for `standstill_max_s`.

## Fix
While the belt sees the parcel wait, the limit is `no_robot_s`.

## Test
`test_a_loading_that_was_put_off_ends_no_robot_only_after_no_robot_s`.

## Cost
Such a loading keeps its place, and may hold its belt up, for half an hour longer.

## What was tried and failed
The checker was first taught to excuse this. The tester of the plans showed that no page allows it, so that was undone.
