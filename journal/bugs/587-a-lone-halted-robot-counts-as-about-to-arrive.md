# 587. A robot that is alone in an emergency stop counts as about to arrive for ever

This has since been fixed: see [entry 123](../123-drains-and-halts.md). What follows is from when it was open.

## How it showed
In the first attempt at [586](586-a-vehicle-that-cannot-move-starves-a-belt.md), on real processes. A halted robot stood 2 m from a belt, and two sound robots had steady work 59 m away.
They claimed the parcel in turns and never came, and it ended `no_robot` under shortened timers. With the halted robot's process killed, it was delivered in 65 s.

## Cause
A halted robot keeps its intent, and the station's line and the rebalancer's supply count that as an arrival, however long the halt lasts.

## Fix
The fix of 586 covers a VDA 5050 vehicle that is halted for any reason but a `REMOTE` emergency stop. That stop, and a halt from any other driver, are left.
The robot can't tell them from a stop of the whole fleet, in which no claim may change.

## Test
`test_nobody_counts_on_a_robot_that_has_long_been_the_only_one_halted` in `tests/auction/test_stories.py` is expected to fail. It shows the cause, and not the parcel's end.

## Cost
None.

## What was tried and failed
Nothing more was tried, for lack of time. A robot could count as stalled once it has long been halted and hears of others that drive. That needs the tests of frozen fleets and their merges.
