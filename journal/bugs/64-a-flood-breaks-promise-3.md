# 64. A flood breaks promise 3 when processors are short (partly fixed)

## How it showed
With 600 robots as real processes, 2,200 tasks at once broke promise 3 in 5 runs of 5 on 8 cores, and in 1 of 6 on 16.

## Cause
Saving the flood and auctioning it fill the processors together, and robots at the end of weak links nap.

A few dozen early listings are enough: the bids for them double the time that the saving takes.

## Fix
While tasks arrive on a backlog of over two, a station lists nothing, not even the head of its belt, until they pause for 0.15 s. After saving a backlog of over 24 it waits for 1.5 s. Neither wait lasts over 6 s.
This takes the place of the rule that paced a backlog while it was being saved.

These are the longest disagreements in the flood's first 11 s, with 600 robots on 8 quiet cores, and seeds 8224 to 8229:

| | seconds | runs that broke promise 3 |
| --- | --- | --- |
| before | 3.24, 3.77, 3.39, 2.25, 3.49, 3.43 | 6 of 6 |
| with the rule | 1.37, 1.20, 1.92, 1.65, 1.66, 1.80, and again 1.71, 1.46, 1.54, 1.65, **2.08**, 1.46 | 1 of 12 |

On 16 cores, at a8a2957, the whole of `scenarios/other/flood.toml` kept every promise on those six seeds: 0.94, 2.00, 1.64, 1.65, 1.56 and 1.34 s. The second is at the very limit.

What is left is each station's first parcel or two. They can't be told from ordinary ones, and are listed at once.

## Test
`tests/auction/test_admission.py` holds the rule. Two of its tests held the old one, and were replaced: six tasks at once now wait 0.15 s, and a flood lists nothing where it listed one parcel.
What is left is `test_a_fleet_agrees_within_two_seconds_in_a_flood` in `tests/process/test_few_processors.py`, which is expected to fail.

## Cost
A flood's parcels are listed 1.5 s after they have been saved. In a shortened `real-burst.toml` on 32 quiet cores, allocation p99 was 1.09, 1.11, 1.36, 1.03, 1.06 and 0.92 s with a prototype of the rule,
and 0.90, 1.07, 0.94, 0.98, 1.06 and 1.01 s without it. The brief's target is 1 s.

## What was tried and failed
Commit 6d6a833 had a station list only the head of its belt while it saved a backlog of over 30. On 8 quiet cores, with seed 9301, the longest disagreement was 4.10, 2.87 and 2.54 s with that rule,
and 4.64, 2.36 and 2.86 s without it. All six runs broke the promise, so the rule was taken out again.

At 203b809, on 16 quiet cores, `scenarios/other/flood.toml` with seeds 8224 to 8229 had longest disagreements of 1.82, **2.68**, 1.42, 1.65, **2.32** and 1.35 s.

With the rule, a pace of 1.6 s in place of 0.8 s broke the promise in 2 runs of 12, so the pace stayed. Holding even a lone parcel back for 0.05 s broke it in 2 of 6.
Listing nothing for 2 s after any save, with that slower pace, kept it in 6 of 6, at 0.74 to 1.08 s. But every parcel would then wait 2 s for its auction, and that was not kept.

## Attempt to break it
A tester read the rule and tried small bursts, and found no hole.

## Narrowed again
On priced processors the breaches come 5 s after the flood, when the client reads all its tasks and each station gets a turn only three times a second.
[A late fleet is now told less](../4520-a-late-fleet-is-told-less.md). The test's seed had 35 breaches and a longest disagreement of 3.1 s. Seeds 9301 to 9308 now have 1.2 to 2.1 s, and two of them break the promise, for one or two parcels that a starved station learns late.
