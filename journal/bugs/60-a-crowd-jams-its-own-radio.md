# 60. A crowd jams its own radio

## How it showed
Forty parked robots at 1 Mbit/s that started with parcels waiting disagreed for 3 to 9 s, in four seeds of four. Two hundred at 6 Mbit/s lost 93% of their frames.

## Cause
A node's share of the air came from the hellos that it had heard. On a full air it heard about 20 of 200 senders' hellos, and so took several times its share.
Under the airtime cap it could hear nothing at all for seconds. It then went on asking each neighbour that had differed, twelve times 25 ms apart. Those questions alone kept the air full.

## Fix
- A node also counts the relays of which it has heard frames but no hello. If there are over four, each counts as three. In an ordinary burst with 330 robots, no robot had over four at any of seven looks.
- A node that differs from over three neighbours, and has heard nothing for 0.3 s, forgets those differences. The next frame that differs brings one back.

## Test
`test_a_crowd_of_parked_robots_agrees_on_a_slow_radio` in `tests/sim/test_agreement.py`, which was an expected failure, and one test for each rule in `tests/auction/test_gossip.py`.

| parked robots, with a burst at 0.5 s | longest disagreement before | after |
| --- | --- | --- |
| 40 at 1 Mbit/s, 20 tasks | 3.2 to 8.6 s (4 seeds) | 0.2 to 1.2 s (20 seeds) |
| the same, 60 tasks | 7.5 to 8.8 s (4) | 0.5 to 1.7 s (8) |
| the same, 20 tasks, shared air | 1.6 to 2.9 s (4) | 0.7 to 1.4 s (6) |
| 80 at 1 Mbit/s, 20 tasks | 3.1 to 9.3 s (4) | 0.2 to 1.9 s (8) |

## Cost
Nothing that could be told from noise. Such a crowd still loses about half of its frames in its first seconds, and eighty robots at 1 Mbit/s have little slack.

## What was tried and failed
Counting each such relay once left 6 seeds of 8 broken. Not counting the first four broke one seed of the eighty robots. Charging the echoes of greetings to a node's share made it worse.
Forgetting a crowd slowly, and asking less often when many neighbours differ, changed nothing.

## Attempt to break it
A captured robot sent frames in 10,880 made-up names for 1.6 s, to shrink its neighbours' shares of the air. They were silent for 1.4 s at most after it stopped. In 300 fuzz seeds from 300,026,700, some with crowds, promises 3, 4 and 5 held.
