# 1928. A fork that went on after a stop counts as pushed (nobody can know)

## How it showed
A tester stopped a fork in its drop and released it. It told of that only once it had moved on, and its sound parcel went to the reject lane. The fix of [1924](1924-a-short-push-still-delivered.md) had caused that.

## Cause
All the way from its last held state to its first free one counted as a push.

## Fix
None. A push just before the release and the vehicle's own move just after it give the same two states, so the drop stays in doubt.
Version 2.1 of VDA 5050 lets a vehicle do this, since a change of `safetyState` is not among the events that trigger a state. Version 3.0.1 lists it, so a vehicle that keeps to that version tells of its release before it moves.
Asking for states more often would narrow the gap, but could not close it.

## Test
`test_a_fork_that_moves_on_before_it_tells_of_its_release_looks_pushed` plays both histories, and compares their states but for ids.

## Cost
None, as nothing has changed.

## What was tried and failed
Commit 5806bb03 counted only a move between two held states, or one that ends a manual mode. The last tester of the vehicles then pushed a stopped vehicle 0.9 m between two states, on real processes and over a sound link, and the parcel on the floor read `delivered`. A vehicle that was pushed aside and back also lost its sound parcel. A false answer is worse than this bug, so we undid that change.
