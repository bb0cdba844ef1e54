# 180. A stuck lift into the reject lane hides the line behind it

## How it showed
In fuzz seed 154001358, five sound carriers' tasks ended `carrier_lost` at 74 to 78 s, while they stood in the line at eject-0.

## Cause
Robot-2 was in that berth for about 40 s, with a lift into the reject lane that kept failing. A robot said nothing while it lifted, and the station had not ordered this lift.
So it took its berth for empty, and reported the carriers as absent instead of unseen.

## Fix
A robot whose lift is a second late says `Lifting` each second, and any message from a robot shows the eject station that its berth is taken.

## Test
`test_a_carrier_is_not_given_up_while_a_stuck_lift_may_hide_it_in_the_line` in `tests/induct/test_every_task_ends.py`, which was seen to fail without the fix. The seed passes, with the checker unchanged.

## Cost
One more message on the dock link. A lost parcel's outcome can come later while a robot that has only a report, or is halted, stands in the berth.

## What was tried and failed
Nothing. The time allowed for a line still covers only one stuck lift.

## Attempt to break it
Several stuck lifts in a row still cost a sound carrier its parcel ([241](241-several-stuck-lifts.md)).
