# 250. What a cold step costs

## The problem
A robot's step took 140 to 160 µs, where a replay in C took 35. In moving-storm.toml each robot makes about 40 steps and hears 280 frames a second, for 50 new records. That is 0.8 cores for 600 robots at C's price, and they took 4.2.

We sampled real robots with `perf` and gave each sample to the nearest compiled caller. In that storm the kernel took 22%, compiled code 22%, plain Python 17%, and Python's library 36% on behalf of compiled code.
At peak, reviews of the plan were 24% and the test bed's memory samples 8%.

## What was tried
The first three rows are an idle fleet on three builds side by side, on a busy machine. The others are shares of a profile, or sums over one short flood.

| change | before | after |
| --- | --- | --- |
| `poll`, `recv`, `send`, the clock and the tag without Python's library; summaries and heartbeats worked out in place | 255 µs a wake-up | 228 µs |
| one shared library for a package, instead of one for each module | 228 µs | 216 µs |
| of the first row: `poll` and the loop, outside the kernel | 5.7% | 4.1% |
| of the first row: a BLAKE2b of our own (at a2f96e6a), **taken out again** | 6.0% | about 3.1% |
| a review weighs only stations at which the robot could win (other seeds) | 8.3 s in revisions | 5.4 s |

A loaded robot's reviews are now an eighth of its remaining trip apart. That was not timed by itself.
The simulator's shared memory of checked frames is gone, since its lookups took about as long as the hash.

**We had expected a third, and got a seventh.** A read of a cold page takes 366 ns on this virtual machine, and a step touches hundreds of pages, so removing a call mostly moves its misses to the next.
With huge pages such a read takes 206 ns. We did not try them in robots, since each would need megabytes more. So the rest has to come from [less work](251-backlogs-take-turns.md).

## Against 2a90ffed
This is real-peak.toml cut to 100 s, from second 50 on, with seeds 13250 to 13252, at 3065bd50. Both versions ran side by side on 8 cores of a busy machine. It includes that day's changes to stations and rebalancing.

| | 2a90ffed | now | target |
| --- | --- | --- | --- |
| cores | 2.50, 2.68, 2.85 | 1.94, 2.06, 2.17 | 0.7 as many; **missed**, at 0.77 |
| of which robots; induct stations | 1.60 to 1.87; 0.46 to 0.51 | 0.99 to 1.15; 0.57 to 0.62 | |
| allocation p99, s | 0.54, 0.53, 0.55 | 0.29, 0.24, 0.41 | 0.35; **missed** once |
| processor seconds of `skerry sim` | 139, 137, 135 | 93, 99, 101 | half; **missed** |
