# 1673. A restart hid a missed cutoff from Prometheus

## How it showed
The tester of the chutes' fixes repeated [1667](1667-a-delivery-during-a-restart-was-not-counted.md) at a station that had counted one missed cutoff already. Prometheus saw no rise, in 3 of 5 runs.

## Cause
The counter starts again, and is back at 1 before the next scrape. `increase` never sees what a counter has counted by its first scrape. `ParcelsRefused` had the same fault.

## Fix
Both alerts also fire if their counter is above zero and younger than their window. The page already had each counter's `_created` series, so only `deploy/alerts.yml` changes.
What a station counts between its last scrape and a crash still reaches no alert.

## Test
Two cases in `deploy/alerts.test.yml`, which `promtool` runs. Both fail with the old rules.

## Cost
None.
