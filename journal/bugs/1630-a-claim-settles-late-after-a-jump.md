# 1630. A claim settles late after a jump of the clock (open)

## How it showed
Seed 24 of an existing test began to fail after the ledger got its checkpoints and other fixes. A group of 180 nodes disagreed about one parcel for 2.7 s, from the moment at which a robot with a later clock joined.

## Cause
It is not traced. No rule of gossip has changed, so the history has probably only shifted onto an older fault.

## Fix
None has been tried.

## Test
That seed of `test_the_fleet_agrees_when_a_robot_whose_logical_clock_is_ahead_joins_it` is expected to fail.

## Cost
None.
