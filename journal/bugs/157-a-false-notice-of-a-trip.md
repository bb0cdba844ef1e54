# 157. A robot's key gives or takes back another carrier's notice of a trip

## How it showed
A robot named a lost parcel's label at the chute, said that it would be away for long, and was revoked. The task was still open 600 s later. And when it named the label of a carrier that was away to ask, that sound carrier's task ended `carrier_lost`.

## Cause
The eject station kept one notice for each label, whoever had given it.

## Fix
It keeps one for each robot, and heeds only those of robots that its plan has.

## Test
`test_a_revoked_robot_s_notice_of_a_trip_keeps_no_task_open` and `test_no_robot_takes_back_the_notice_that_another_has_given`, both seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.
