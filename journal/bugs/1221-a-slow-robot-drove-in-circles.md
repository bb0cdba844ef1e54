# 1221. A slow solid robot drove in circles

## How it showed
The tester of the floor ran one solid robot of 0.3 to 0.6 m/s on an open floor. It went round the same cells, and never delivered.

## Cause
No rule may assume a speed that the site contradicts, and two assumed 1.5 m/s. A vehicle that took over 1.9 s for a cell was taken to be blocked by a robot that it could not see. And one that stayed within 6 m for 13 s or more was taken to be in a jam, though it was driving all the while.

## Fix
The driver waits by its own speed, where that is lower, and so does a robot in a line. The time that a speed of under 1 m/s adds does not count towards a jam. Each cell counts once for that, so circles are not excused.

## Test
`test_a_slow_robot_does_not_take_its_own_drive_for_a_jam` in `tests/sim/test_solid_robots.py` fails without the fix at 0.15, 0.3 and 0.6 m/s.

## Cost
Nothing changes at 1.5 m/s or more. These are simulated runs of one seed on a floor of 24 by 11 cells, with the parcels delivered and the times that a robot left a jam.

| robots, speed | before | only the second rule mended | only the first | both |
| --- | --- | --- | --- | --- |
| 1, 0.15 m/s | 0 of 2 | 0 of 2 | 0 of 2; 10 | 2 of 2; 0 |
| 1, 0.6 m/s | 0 of 5; 31 | 0 of 5; 34 | 5 of 5; 0 | 5 of 5; 0 |
| 6, 0.3 m/s | 0 of 11 | 1 of 11 | 11 of 11; 7, and a long stand | 11 of 11; 0 |
| 6, 0.8 m/s | 25 of 29; 151 | 25 of 29; 150 | 29 of 29; 0 | 29 of 29; 0 |

At 0.15 m/s the checker still reports two long stands, though the lone robot left no jam. A vehicle that covers 9 m in a minute can hardly keep promise 7 at a bend.

## What was tried and failed
We first mended only the rule on jams, which the find had named. It changed almost nothing, as the table shows.
