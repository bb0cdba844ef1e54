# 4240. A fast clock hid a loss from the archive

## How it showed
It was found by the tester of the operator's tools. The archive's clock was five minutes ahead. While it was stopped, the stations lost three deliveries in a restore. It recorded no gap, and the report said `complete`.

## Cause
It compared the stations' time of the accepted loss with a time by its own clock.

## Fix
The fix of [4014](4014-a-stale-clock-hid-the-archives-gap.md) takes both from the stations.

## Test
That of 4014, with a clock that is ahead.

## Cost
None.
