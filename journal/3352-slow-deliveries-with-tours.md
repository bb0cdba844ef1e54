# 3352. The slowest deliveries with two load positions

**Problem.** With two positions, season.toml's p99 from submission to delivery was 291 s, against a target of 270 s.

## Who is slow
We traced one run of the [nodes without a radio](3350-belt-waits-with-solid-robots.md), whose p99 was 284 s. Nine parcels in ten never met a full or crowded chute, and their p99 was 177 s. The others took 199 s on average.
So the dwell and the length of a tour don't set the tail. A chute that has filled since it was chosen does, and the next one is about 100 m away.

## What each change gains
A throwaway model has only chutes: their lines, their filling, the robots' news and questions, and tours of two. It gave 292 s with the old rules, over 17 hours of load. Differences under 4 s are noise.

| each by itself | p99, s | loaded metres a parcel |
| --- | --- | --- |
| before | 292 | 71.7 |
| **a chute stops counting a parcel that a tour takes elsewhere** | **282** | 68.0 |
| **the last parcel asks the way at the stop before, and a question adds nothing to a chute's load** | **287** | 70.8 |
| **both** | **272** | 67.2 |
| a chute's load over 90 s, and not 45 s | 280 | 67.9 |
| a second of delay weighs 0.3 in a tour, and not 0.1 | 288 | 69.7 |
| news of a full chute is heeded only within 45 s of it | 290 | 71.0 |
| news of a crowd is heeded only within 25 s of it | 296 | 71.8 |

A chute had counted a parcel when its label was written, and the tour's chute counted it again. Those phantom loads sent tours to farther chutes. The hint can now be withdrawn.

## What was dropped
- **The longer mean for a chute's load** gains nothing more once loads are right, and it spread a burst over two chutes too late in `tests/sim/test_busy_chutes.py`. The heavier delay gains nothing more either.
- **Filling fewer robots** took the p99 from 273 to 261 s, with 1.4 parcels a trip in place of 1.8. It needs 34 more robots, and a rule for when a fleet has them to spare.
- **Waiting for a full chute that will soon be emptied** gained about 18 s. But promise 8 says that such a chute delays only parcels that have no other.
- **Never putting a parcel off** lost 29 s.

A chute that learnt how many parcels it holds could warn before it fills. That was not tried, since it would learn only from its first filling.

## In the simulator
These are fresh seeds of season.toml with two positions, from 220 to 420 s, with the same code as in [3350](3350-belt-waits-with-solid-robots.md#in-the-simulator). No promise was broken, no parcel was given up, and no robot ran flat.

| robots | seed | belt wait p99, s | submission to delivery p99, s | claims kept |
| --- | --- | --- | --- | --- |
| 1,100 | 335021 | 8.3 | 269 | 55% |
| 1,100 | 335022 | 7.3 | 299, with three parcels still aboard after a drain of 290 s | 60% |
| 1,100 | pooled | **8.2** | **281** | |
| 875 | 335041 | **10.5** | not drained | 71% |

Belt wait meets its targets of 13 s, and of 15 s with 875 robots. **The delivery's target of 270 s is missed,** and two seeds can't tell 281 s from the 291 s of before. Filling fewer robots is the next thing to try.
