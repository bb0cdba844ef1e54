# 2032. A robot is turned back again and again at a crossing of two-way corridors (open)

## How it shows
A sound carrier circled at such a crossing for 870 s under `central`, and its parcel was given up.
With navigators alone, on a cross whose arms are 12 cells long, the longest trip in three seeds took 251 s with 8 robots, 281 s with 12, 610 s with 16, and over 900 s with 20.

## Cause
The cross is one block with four mouths, and no robot can see along it. Of two that meet, one backs out and queues again. Nothing counts how often a robot has lost, so nothing bounds its wait. This follows from the rules, and no history has been traced.

## What was tried
Nothing. Bug 702 shows that more timers don't end such jams. Passages that are served in turn are to replace these rules.

## Test
`tests/traffic/test_open_jams.py` has the cross with 16 robots, and is expected to fail.

## With lanes and lights
The rules that this entry describes have been replaced, and the bug is still open. [Entry 2520](../2520-lanes-and-lights.md#what-it-achieved) has the figures.

[Entry 2900](../2900-backing-out-and-feeding-a-bay.md) has shortened these waits, but the bug is still open.

[Bug 3251](3251-a-long-red-was-run.md) was one cause, and is fixed. A trip still takes over 300 s in 3 of 12 seeds, since a green lets only six robots drive straight across.
