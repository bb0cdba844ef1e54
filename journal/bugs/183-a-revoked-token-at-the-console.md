# 183. A revoked token could look at the console for another minute

## How it showed
The console let in a token that the stations had begun to refuse. Commands were not affected, since the stations judge those.

## Cause
It trusted the stations' answer for 60 s. And it asked only two stations, so two that answered 503 passed for an outage.

## Fix
It asks at every request, until a station accepts the token or two refuse it.

## Test
Two in `tests/console/test_visitors.py`, both seen to fail without the fix.

## Cost
Each request of a page on another machine costs a station one small read.

## What was tried and failed
Nothing failed. While no station answers, the tokens that were last let in still look at what the console has already read, or it would be of no use in an outage. One of those may have been revoked since its last request.

## Attempt to break it
A real console was flooded with made-up tokens from 300 threads. A known visitor was served in 0.03 s, and was refused as soon as the revoking command had ended, also with two of five stations killed. A visitor's first look, from the flood's own host, was dropped.
Two dead stations could still pass for an outage ([292](292-two-dead-stations-pass-for-an-outage.md)).
