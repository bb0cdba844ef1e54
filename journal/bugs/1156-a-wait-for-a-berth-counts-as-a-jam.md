# 1156. A wait for a berth counted as a jammed lift

## How it showed
The tester of the floor paused a robot in a long lift. It was pushed clear, an idle robot took the berth, and it gave its lift up. The task ended `unconfirmed` on its belt.

## Cause
The vehicle went on saying only `Begun`, so the station asked nobody to make way. And it counted the wait as time in a failing lift.

## Fix
`Begun` says when the vehicle needs a berth, which the station takes as it does a vehicle that is coming back. That wait is no time in the lift.

## Test
`tests/transfer/test_waiting_for_a_berth.py`.

## Cost
One byte in a signal.

## What was tried and failed
Nothing failed.
