# 64. A flood breaks promise 3 when processors are short (open)

## How it showed
With 600 robots as real processes, 2,200 tasks at once broke promise 3 in 5 runs of 5 on 8 cores, and in 1 of 6 on 16.

## Cause
Saving the flood and auctioning it fill the processors together, and robots at the end of weak links nap.

## Fix
None that works.

## Test
`test_a_fleet_agrees_within_two_seconds_in_a_flood` in `tests/process/test_few_processors.py`, which is expected to fail.

## Cost
None.

## What was tried and failed
Commit 6d6a833 had a station list only the head of its belt while it saved a backlog of over 30. On 8 quiet cores, with seed 9301, the longest disagreement was 4.10, 2.87 and 2.54 s with that rule,
and 4.64, 2.36 and 2.86 s without it. All six runs broke the promise, so the rule was taken out again.

At 203b809, on 16 quiet cores, `scenarios/other/flood.toml` with seeds 8224 to 8229 had longest disagreements of 1.82, **2.68**, 1.42, 1.65, **2.32** and 1.35 s.
