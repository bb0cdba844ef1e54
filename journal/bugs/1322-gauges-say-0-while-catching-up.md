# 1322. Gauges say 0 while catching up

## How it showed

The tester of the promises found it. After a restart with its mirror down, a station's gauges of blocked and late parcels fell to 0.

## Cause

What is unknown is not to be told as 0. Only two of the gauges of tasks were left out meanwhile.

## Fix

All of them are.

The same tester saw outcomes go uncounted that were pruned between two scrapes. They are now counted every second.

## Test

`tests/runtime/test_gauges_while_catching_up.py`.

## Cost

One look at the end of the stream each second, which was not measured.

## What was tried and failed

Nothing.
