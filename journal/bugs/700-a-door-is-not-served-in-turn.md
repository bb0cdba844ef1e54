# 700. A door is served only roughly in turn (open)

## How it shows
Twelve robots shuttle through one door for 900 s. In 11 of 30 seeds a trip takes 180 s or more, and the longest took 261 s. The mean trip takes about 60 s.
Fuzz seed 30,801,593 has it too, at [a chute that stands in a passage](../1860-four-seeds-with-open-tasks.md).

## Cause
Robots leave the chute about 7 s apart, and one that starts from a stand needs about as long to get half way through the door. So it loses to the whole stream. It also loses its place whenever it backs out, or drives off to avoid a long stand, and may be away when the stream ends.

## What was tried and failed
Each rule was drawn at random in 120 to 160 runs. The standard error on the longest trip was 5 to 11 s.

| rule | longest trip | trips, of about 175 |
| --- | --- | --- |
| A robot that has waited long doesn't back out, and a newcomer does. | +94 s | -32 |
| One that has lately met a queue stops at the door even if it sees none. | +7 s | -8 |
| A newcomer doesn't follow the robot ahead. | +10 s | -6 |
| One that has lately met a queue rests before its next trip. | -29 s, and +8 s and 0 when repeated | -7 to -19 |
| Joining the queue comes before leaving a jam. | +4 s | 0 |
| One that has backed out waits for a shorter gap, or a longer one. | +14 s, +25 s | -2, -7 |
| Robots leave a jam later. | -8 s | +6 |

None was kept. Only the robot that comes out sees that others wait, and it can't tell those behind it. Turns would need messages, and promise 7 is to hold with no radio.

## Test
`test_no_robot_of_a_crowd_waits_for_minutes_at_the_only_door` in `tests/traffic/test_navigator.py` is expected to fail.
So is `test_no_robot_of_a_crowd_takes_ten_minutes_to_reach_a_chute_in_a_passage` in `test_open_jams.py`, on the floor of that seed.

## With lanes and lights
The rules that this entry describes have been replaced, and the bug is still open. [Entry 2520](../2520-lanes-and-lights.md#what-it-achieved) has the figures.

[Entry 2900](../2900-backing-out-and-feeding-a-bay.md) has shortened these waits, but the bug is still open.

[Entry 3250](../3250-overload-and-lights.md#lights) has mended the plain door, whose test is no longer marked. The chute in a passage is still open.
