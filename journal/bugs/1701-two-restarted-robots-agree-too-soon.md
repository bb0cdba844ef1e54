# 1701. Two robots that restart side by side learn the claims slowly

## How it showed
A fixer simulated sorter.toml. With seed 170003 it broke promise 3 ten times, all in one event. Two robots restarted 1.4 m apart at 180 s, and one of them lacked some claims for 2.9 s.

## Cause
A restarted robot [passes nothing on while it catches up](../361-catching-up-in-a-crowd.md), or the echo of the table would take the air that it needs for its questions.
That state ended for good as soon as one neighbour showed the same digest. Two robots that have just started have the same empty table, so each ended it for the other before it had begun.
We traced the four slowest of 240 such restarts. Each had left the state within 0.1 s, had queued 250 records or more, and asked no question of its own from then on. Those restarts are from the experiment below.

## Fix
A robot has caught up only when four neighbours have agreed with it. The state still ends by itself within 2.5 s. Five robots that restart in one place and instant can still end it for each other.

## Test
`test_two_robots_that_restart_side_by_side_do_not_take_each_other_for_the_crowd` fails without the fix.
At 163ac5b5, seed 170003 keeps every promise, and its longest disagreement is 0.69 s. Other changes have shifted its history too, so that alone would not show the fix.

We also filled the belts of sorter.toml with a burst, and restarted a pair of neighbours twice a second, on five seeds. The figure is the time until a robot knew every claim that stood at its start.

| 240 restarts | median | over 1 s | longest |
| --- | --- | --- | --- |
| before | 0.4 s | 7 | 1.8 s |
| after | 0.3 s | 0 | 1.0 s |

## Cost
None was seen. When all or a third of 100 robots restart at once, the longest disagreement is 0.13 to 0.29 s before and after, on four seeds each.
