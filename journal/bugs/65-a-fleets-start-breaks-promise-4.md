# 65. A fleet's start breaks promise 4 when processors are short (partly fixed)

## How it showed
600 robots that started together on 4 cores broke promise 4. The one run with 9,600 robots broke it 72 times.

## Cause
Stations listed parcels before the fleet's logical clocks had met, and until then no listing can reach everyone.

## Fix
Nothing is listed in the first seconds of logical time: one for each 100 robots, and six at most. A station that restarts alone is past those.
On 4 quiet cores, with seed 9304, three runs of three then kept the promise. Without the rule, two of three broke it.

The wait is a fixed time, so a slower machine can outlast it. The site with 9,600 robots has not been run again.

## Test
A story in `tests/auction/test_stories.py` holds the rule. `test_a_fleet_that_starts_agrees_within_five_seconds` in `tests/process/test_few_processors.py` runs the real processes.

## Cost
A parcel that is saved in a large fleet's first six seconds is auctioned that much later.

## What was tried and failed
Nothing.

## The rest
Stations now [list nothing while the fleet is late](../4520-a-late-fleet-is-told-less.md), however long its start takes. On priced processors, `tests/sim/test_scarce_processors.py` had 22 breaches of promise 4, and has none.
