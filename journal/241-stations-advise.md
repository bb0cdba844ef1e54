# 241. Stations advise robots

**Problem.** On real-peak.toml belt wait p99 was 1.42 to 1.47 times central's, and [212](212-where-the-long-waits-come-from.md) had found every setting flat. **It is still not 1.3.**

## Where the tail loses its time
On seed 13101 the p99 was 7.6 s, and central's 4.6 s. Nearly all of our worst 30 parcels were the third to ninth at their station within 15 s, and half had a crashed or paused robot near.
So had central's. But our docks held 80 robots against 90, and had none for 5.5% of the time against 2%. The rest were driving.

## The optimiser, not the objective
We wrote another throwaway model in C++, with delays that grow with distance, and gave it an optimal assignment too. Rows of different tables have different seeds, and a p99 moves by about 0.2 s for no reason.

| model, 12 seeds | p99 | changes of goal a second |
| --- | --- | --- |
| each robot moves itself, as before | 10.7 s | 9 |
| a station calls the one robot that gains most, as 212 proposed | 9.6 | 12 |
| **each station solves an assignment for five docks** | 8.8 | 13 |
| one optimal assignment, with central's objective | 7.2 | 37 |
| one optimal assignment, with ours | 6.5 | 34 |

So our values are good, and single moves are not: even with instant news and no hysteresis they gave 8.6 s on ten of those seeds. A local assignment with instant news gave 6.7 s on eight, and with 11 docks no less. **What is left is the radio's delay.**

| model, each by itself | p99 |
| --- | --- |
| a station speaks as a parcel comes, and advice or its word makes a robot decide at once | 9.0 to 8.5 s |
| stations that share a dock take turns | 8.3 to 8.1, with a quarter less advice |
| a margin of 0.2 in place of 0.5, and 1 s for turning in place of 2 | 8.8 to 8.3, with half as many changes more |
| robots are placed by interpolating drive times, without a route | 8.8 to 9.4, so routes stay |
| chargers are columns too; 7 to 11 docks; a weight with an integral term; other horizons, prices of driving or looks | nothing, or worse |
| a charger is weighed as a stay of 3 s, not 8 | 9.0 to 8.7, but in a story a robot then gave up its claim again and again. Not kept. |

## In the simulator
Belt wait p99 in seconds, on virtual time.

| real-peak.toml, seed | 13101 | 13106 | 13108 | 13109 | pooled | over central's |
| --- | --- | --- | --- | --- | --- | --- |
| before (9d1eaa76) | 7.5 | 9.2 | 11.2 | 9.7 | 9.6 | 1.56 |
| with advice (9db93c60) | 6.7 | 8.3 | 11.0 | 7.4 | 8.8 | 1.44 |
| central | 4.6 | 7.0 | 6.1 | 6.6 | 6.1 | |

The first two seeds were also used while building it. The gain is about half of the model's. Our robots still drive 8% farther empty than central's, as they did before, and we have not found where.
Two minutes of poor-radio.toml, seed 1, gave 15.9 s before, 16.8 s with advice, and 13.2 s with the other changes alone, all with a mean of 1.5 to 1.6 s. That is too few parcels to tell whether advice harms there.

On flat-fleet.toml advice first made things worse (54, 82 and 87 s, against 62, 72 and 70 s), probably since robots near the guard can't follow it. They now get none, and seeds 13110 to 13112 give 45, 65 and 56 s, against central's 44, 80 and 50 s.
On a strip of season.toml with 175 solid robots, the first version gave 21.5 s against 22.8 s, which is within the noise. There the bays set the wait.
A station's advice took about 3 ms, every 4 s.

## Repeated adverts
By themselves they cost 1,303 against 937 bytes a second for each robot on seed 13101, and gave a p99 of 7.6 against 7.7 s, and a mean of 0.68 against 0.82 s. With advice, a third as many gave the same tail as none. They are gone.
Advice and its changes of goal have taken most of those bytes back: that seed now has 1,190.

## What we would try next
Advice and the intents that answer it wait for a beacon at every hop. With a quarter of that delay the model gives 6.9 s, but every such frame would wake its hearers.
