# 1928. A fork that went on after a stop counts as pushed (open)

## How it showed
A tester stopped a fork in its drop and released it. It told of that only once it had moved on, and its sound parcel went to the reject lane. The fix of [1924](1924-a-short-push-still-delivered.md) had caused that.

## Cause
All the way from its last held state to its first free one counted as a push.

## Fix
None. A push just before the release and the vehicle's own move just after it give the same two states, so the drop stays in doubt.

## Test
`test_so_does_one_that_has_moved_on_by_the_time_it_tells_of_its_release` is expected to fail. `test_a_push_counts_though_only_the_state_of_the_release_shows_it` is the history that looks alike.

## Cost
None, as nothing has changed.

## What was tried and failed
Commit 5806bb03 counted only a move between two held states, or one that ends a manual mode. The last tester of the vehicles then pushed a stopped vehicle 0.9 m between two states, on real processes and over a sound link, and the parcel on the floor read `delivered`. A vehicle that was pushed aside and back also lost its sound parcel. A false answer is worse than this bug, so we undid that change.
