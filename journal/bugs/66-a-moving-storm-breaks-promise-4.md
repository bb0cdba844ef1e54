# 66. A merge with deep belts breaks promise 4 when processors are short (partly fixed)

## How it showed
200 moving robots met 400 while 800 tasks were listed. That broke promise 4 in 1 run of 3 on 8 cores.

## Cause
Every node has to learn all that the other side has listed, and that fills the processors.

## Fix
While a station knows of 450 listed parcels, it lists only eight of its own. That narrows the bug, and doesn't end it. On 6 quiet cores, with seed 9301:

| | the merge took | breaches of promise 4 | allocation p50 |
| --- | --- | --- | --- |
| without the rule | 11.3, 10.3, 10.4 s | 609, 414, 458 | 9.9, 9.0, 9.6 s |
| with it | 8.4, 7.0, 5.0 s | 179, 101, 9 | 12.3, 11.6, 12.1 s |

All six runs broke promise 3 too. The second row also had the rules of [64](64-a-flood-breaks-promise-3.md) and [65](65-a-fleets-start-breaks-promise-4.md).

At 203b809, on 16 quiet cores, with seeds 8224 to 8229, no promise broke. The merge of `moving-storm.toml` took 1.84, 1.76, 1.65, 1.57, 1.54 and 1.89 s, and that of `other/storm.toml` 1.90, 1.60, 1.42, 1.64, 0.93 and 1.07 s.

Those figures did not hold on another day, on a host that other tenants were using. These runs were on 16 cores too, with seeds from 8224, and give the longest disagreement in seconds. Bold ones broke promise 3.

| scenario | commit | |
| --- | --- | --- |
| `moving-storm.toml` | a8a2957 | **2.59**, 0.95, 0.94, 1.00, 1.25, 1.69 |
| `other/storm.toml` | a8a2957 | **5.21**, **2.63**, 1.63, **2.30**, 1.51, 1.63 |
| `other/storm.toml` | f6a3745 | **2.46**, **2.33**, **2.33**, 1.02 |
| `other/storm.toml`, in turn with that row | f6e5e72 | **2.44**, **2.84**, **2.82**, 1.61 |

In the first run of each of the first two rows, the host kept the processors waiting for 994 s in all, and promise 4 broke too. Some of the storm's breaches come at the merge, and some while its 80 tasks a second are being listed.

## Test
`tests/auction/test_admission.py` holds the rule. What is left has a test in `tests/process/test_few_processors.py`, which is expected to fail.

## Cost
With deep belts, a parcel is allocated later, as the table shows. The head of each belt is still listed at once.

## What was tried and failed
Holding listings back while frames are late did not help.

## Narrowed again
Stations now [list nothing while the fleet is late](../4520-a-late-fleet-is-told-less.md), and take out what they had listed. The run of `tests/sim/test_scarce_processors.py` had 388 breaches of promise 4, and now has 2 to 12 on each of four seeds.
Those are awards: a station that gets a turn every two seconds names the robot at its dock for over 5 s, and tells nobody. Telling an award after 2 s made 20 breaches and more.
That fleet is overloaded throughout, so it has no table to merge. A fleet that is prompt until its merge still has to learn up to 450 records.
