# 702 and 1225. Slow vehicles don't get out of a crowd within a minute (open)

## How it shows
The fuzzer finds it. We took the 337 floors from seed 30,300,000 to 30,303,599 that have eight robots or more, and 0.5 m/s² or a second for each turn. With navigators alone and a load that never ends, 18 had a stand of a minute. Eleven of those have one parking cell or none.

## Cause
We traced eleven stands. A move with a turn takes such a vehicle 4 s, so plain driving in a maze uses up a third of its minute. It then leaves, meets another that is leaving too, and turns round. Three such meetings use up the rest. No robot knows where another is going.

At 5e405653 we ran 546 fresh seeds from 30,170,000. Two had long stands, and neither floor has parking. We tried no fix for either.

- In 30,170,177, a slow vehicle drives to and fro among others in the small loop before a door. That is the cause above.
- In 30,170,478 the vehicles are quick. The only way out of a chute's berth leads over the head of its own line. Each carrier there gives way after about 20 s, but three times the next one took that cell first. The two robots that wanted to leave stood for 65 and 70 s.

## What was tried and failed
Each rule was drawn at random in 600 to 800 runs on the 50 hardest floors. The standard error on stands of a minute was about 10%.

| rule | stands of a minute |
| --- | --- |
| Carriers stay away after every jam, and all stay for longer each time. | -21% and -25% each, and +1% together when repeated |
| Those that leave a jam avoid busy cells. | -33%, and -7% when repeated |
| They leave sooner. | -15%, -11% and +4% |
| Empty dead ends are parking cells. | +3% |
| Those that leave avoid berths, chargers and queues. | +7% |
| They drive away from their own trail. | +17% |
| With no parking, a robot rests far from the traffic. | +15% |
| A robot waits for one move before it plans again. | +32% |

A dozen smaller changes made no difference either. None was kept.

## Test
Their cases in `tests/traffic/test_open_jams.py` are expected to fail. One is the floor of seed 30,000,230, where even a quick vehicle waits for a minute at a merge of arrows. The whole seed has passed, failed and passed again as other changes shifted its history. Its passing shows no fix.

## With lanes and lights
The rules that this entry describes have been replaced, and the bug is still open. [Entry 2520](../2520-lanes-and-lights.md#what-it-achieved) has the figures.

[Entry 2900](../2900-backing-out-and-feeding-a-bay.md) has shortened these waits, but the bug is still open.

In season.toml with two load positions (seed 102), an empty robot circled for 63 s in a crowd of spare robots at a full line, beside one that had crashed. It is listed under 1225 for its length and its crowd, and was not traced further.

Seed 32,370,003 has a stand of 62 s, in which a slow vehicle drives twice round one small loop. After [entry 3250](../3250-overload-and-lights.md), the floors of 1225 pass their first three runs by chance, and one fails in 4 runs of 12. So the test now makes five.

## A trip of 20 minutes
In seed 30,800,342, 24 slow vehicles share a floor whose arrows all lead into one row. One carrier is turned away there again and again, and delivers at 1,223 s, while the trial usually ends at 930 s. The history is that of 0.5.0 until 67 s, and `robot/traffic` has not changed.

We shifted the robots' random numbers at 60 s, in twelve ways. Both 0.5.0 and dbba586e then left a task open at the usual end in 2 runs of 12. So the seed had passed by chance. Its test in `tests/traffic/test_fuzzed_floors.py` is now marked. It runs on until every task has ended, and fails outright for anything but a long stand.
