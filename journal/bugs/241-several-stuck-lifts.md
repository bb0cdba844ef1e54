# 241. The line at a chute is allowed only one stuck lift

## How it showed
On the fake site, a sound carrier ended `carrier_lost` while lifts were late in the berth ahead of it for three times 63 s.

## Cause
The time that a line may take had one minute for lifts, whatever the station heard.

## Fix
The eject station's report says whether a robot has lately said `Lifting`. That time is added, up to a minute for each robot of the fleet.

## Test
`test_the_line_at_a_chute_may_take_a_stuck_lift_for_each_robot` in `tests/induct/test_every_task_ends.py` fails without the fix. Its second case holds the limit.

## Cost
One more field in `Report`. A stolen robot key can put a lost parcel's outcome off for longer, but still for `standstill_max_s` at most.

## What was tried and failed
Nothing.
