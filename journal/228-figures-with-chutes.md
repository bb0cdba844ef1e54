# 228. Figures with chutes and bids ahead

## Against 6b640fb8

`benchmarks/regressions.py` at c8ca11db, on virtual time, with seeds 1 and 2. Each cell is "earlier > now".

| scenario | belt wait p50, s | belt wait p99, s | allocation p50, s | allocation p99, s | merge, s | s for 1,000 deliveries | a robot's B/s | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| real-peak | 0.011 > 0.011 | 11.36 > 11.13 | 0.008 > 0.008 | 0.4335 > 0.2915 | - > - | 290.6 > 289.9 | **848.8 > 1599** | 0 > 0 |
| real-burst | 7.901 > 7.979 | 30.91 > 30.37 | 0.478 > 0.355 | 0.646 > 0.5185 | - > - | 1359 > 1300 | 2419 > 2751 | 0 > 0 |
| skewed-burst | 8.84 > 8.84 | inf > inf | 0.461 > 0.4015 | 16.86 > 0.5745 | - > - | 983.7 > 971.5 | **1876 > 2349** | 0 > 0 |
| hot-docks | 0.011 > 0.011 | inf > 37 | 0.008 > 0.008 | 0.4095 > 0.294 | - > - | 558.3 > 561.2 | **919.9 > 1167** | 0 > 0 |
| merge | 4.886 > 4.362 | 142.6 > 143.6 | 0.1435 > 0.1075 | 0.722 > 0.4055 | 0.543 > 0.4135 | 678 > 678.8 | 1130 > 1376 | 0 > 0 |
| poor-radio | 0.011 > 0.011 | 13.55 > 13.55 | 0.008 > 0.008 | 0.498 > 0.4155 | - > - | 336 > 337 | 1436 > 1339 | 0 > 0 |
| low-batteries | 0.011 > 0.011 | 6.085 > 2.928 | 0.008 > 0.008 | 0.316 > 0.1525 | - > - | 738.8 > 736.6 | 431.3 > 524.6 | 0 > 0 |

overload.toml is missing, since the earlier commit had not finished it after half an hour.

**It fails on radio bytes.** At peak a robot sends nearly twice as much. The likely cause is that beacons now repeat a near station's adverts ([212](212-where-the-long-waits-come-from.md)), but we did not switch that off by itself.
Those repeats were meant to shorten the belt wait, which at peak has hardly moved here. So they should be measured on ten seeds, and go if they don't pay.

## As real processes

[The results](../docs/results.md) have the bursts and storms. They ran side by side on one quiet machine, each on its own cores. In the first seed's runs, its processors waited 43 s in all for the host's, and in the others 2 s.
The old commit was not run in turn with them. Journals [150](150-what-the-sites-path-costs.md) and [168](168-gossip-on-flat-state.md) have its figures, from other seeds.
A real burst takes 0.3 to 0.4 s longer than a simulated one. The flood's brakes brought it back to about where it was before bids ahead, and no further.

season.toml ran whole once, and its processors waited 94 s in all for the host's. Only the first two violations of each promise were kept, so we can't say whether all of those of 3 and 4 came at the start.
Three runs of its first 40 s at 6aae0ffa had broken none ([177](177-overload.md)), so compare those two commits first. The carrier was robot-836, at eject-206 at 325 s. Promise 1 was not judged for the 456 tasks that were still on their way.

## After the last fix

At f5dc4a11, `skerry fuzz --first 500020000 --seeds 400` put no parcel down a wrong chute. Two seeds failed: 560020088 looks like bug 765, and 560020121 is bug 842. Neither is traced.
In the second, the only robot that can take oversize parcels is flat, and the other stands still with two claims. Perhaps its first is behind an oversize head of a first-in, first-out belt.

The site audit ran there too: all 144 stories with seed 1520, and 330,352 requests, on a busy machine. 8 of 106 judged promises had a failed case, and none of those is about sorting or write-behind disks.
They are [the known failures](146-auditing-the-answers.md#the-known-failures), and B5 while nodes were starved.
One case of C14 is new in that nothing was killed. In `settings-that-restart`, a station restarted for a new plan during a loading, and its robot did so 3 s later. A robot could put such a restart off while it has agreed to a pick.
