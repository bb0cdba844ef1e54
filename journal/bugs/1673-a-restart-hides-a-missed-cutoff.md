# 1673. A restart hides a missed cutoff from Prometheus (open)

## How it showed
The tester of the chutes' fixes repeated [1667](1667-a-delivery-during-a-restart-was-not-counted.md) at a station that had counted one missed cutoff already. Prometheus saw no rise, in 3 of 5 runs.

## Cause
The counter starts again, and is back at 1 before the next scrape.

## Fix
None has been tried.

## Test
It has none yet.

## Cost
None, as nothing has changed.
