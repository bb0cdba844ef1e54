# 1653. A belt forgets a pick that it has seen (open)

## How it showed
The fuzzer found it, in seed 800734023. A robot with no load sensor crashed as its pick ended, its station 6 s later, and then the belt's controller. The parcel reached its chute, and ended `unconfirmed`.

## Cause
A belt waits 13 s for a silent vehicle before it ends a loading. Until then, what its sensor has seen is only in memory.

## Fix
None yet. The belt's file should note the passing at once.

## Test
`test_a_pick_that_the_belt_has_seen_outlasts_a_power_cut_while_its_robot_is_down` is expected to fail.

## Cost
None, as nothing has changed.

## What was tried and failed
Nothing was tried, for lack of time.
