# 480. What the fixes cost

This compares c797c33e with 33040be2, which is 117 commits of bug fixing later. Each cell is "earlier > now".

**No promise broke on either side.** As real processes, the median save, allocation and belt wait each rose on every seed, by 0.3 to 5 ms. We did not look for the fix that causes it.

Both commits were built with `make compile`, in the folders `start` and `candidate`, on a quiet 32-core machine.

## On virtual time

`.venv/bin/python benchmarks/regressions.py ../start`, in `candidate`. A figure is the mean of seeds 1 and 2.

| scenario | belt wait p50, s | belt wait p99, s | allocation p50, s | allocation p99, s | merge, s | s for 1,000 deliveries | a robot's B/s | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| real-burst | 7.979 > 7.901 | 29.73 > 29.63 | 0.268 > 0.3265 | 0.395 > 0.4485 | - > - | 1389 > 1389 | 2267 > 2231 | 0 > 0 |
| skewed-burst | 8.84 > 8.84 | inf > inf | 0.3255 > 0.342 | 0.513 > 0.483 | - > - | 983.7 > 961.6 | 2002 > 2033 | 0 > 0 |
| low-batteries | 0.011 > 0.011 | 2.927 > 3.349 | 0.008 > 0.008 | 0.137 > 0.151 | - > - | 738.8 > 736.4 | 521 > 533 | 0 > 0 |
| hot-docks | 0.011 > 0.011 | 36.85 > 37 | 0.008 > 0.008 | 0.278 > 0.377 | - > - | 558.4 > 557.1 | 1183 > 1167 | 0 > 0 |
| poor-radio | 0.011 > 0.011 | 16.17 > 14.06 | 0.008 > 0.008 | 0.3195 > 0.4225 | - > - | 337 > 336.8 | 1374 > 1421 | 0 > 0 |
| merge | 4.566 > 4.324 | 145.1 > 142.6 | 0.075 > 0.072 | 111.1 > 0.217 | 0.2645 > 0.2545 | 685.1 > 681.2 | 1175 > 1134 | 0 > 0 |
| real-peak | 0.011 > 0.011 | 8.999 > 8.97 | 0.008 > 0.008 | 0.273 > 0.298 | - > - | 290.9 > 293.4 | 1397 > 1354 | 0 > 0 |

The script flagged no cell. Still, allocation p99 rose in five scenarios of seven, and by a third (0.1 s) in hot-docks and poor-radio. Two seeds can't tell that from chance. We did not look into its fall in merge.

## As real processes

real-peak.toml with its 600 robots, cut to 69 s with a warm-up of 20 s. The commits took turns, with one run for each seed.

```sh
sed 's/^duration_s.*/duration_s = 69/;s/^warmup_s.*/warmup_s = 20/' scenarios/real-peak.toml > scenarios/cut.toml
unshare -rn sh -c 'ip link set lo up; .venv/bin/skerry run scenarios/cut.toml --seed 48001 --drain 0 --out runs/48001'
```

A save is the time from a task's `Submit` to its `Ack` in the run's history, for all 236 to 240 tasks, warm-up included. The other figures are from `report.json`.

| figure | seed 48001 | seed 48002 | seed 48003 |
| --- | --- | --- | --- |
| save p50, ms | 15.4 > 17.2 | 15.9 > 16.2 | 15.7 > 16.5 |
| save p99, ms | 25.5 > 26.3 | 26.9 > 28.4 | 25.0 > 27.1 |
| slowest save, ms | 30.5 > 30.6 | 36.8 > 33.8 | 278.3 > 278.1 |
| belt wait p50, ms | 31.1 > 35.9 | 30.9 > 33.3 | 30.7 > 34.2 |
| allocation p50, ms | 14.9 > 18.4 | 15.0 > 16.6 | 15.2 > 17.2 |
| parcels after the warm-up, all saved | 167 > 167 | 169 > 169 | 180 > 180 |
| of those, still on a belt at the end | 12 > 12 | 11 > 12 | 9 > 9 |
| of those, not allocated at the end | 10 > 10 | 8 > 8 | 9 > 9 |
| deliveries an hour, as the hall starts up | 1,102 > 1,102 | 1,322 > 1,396 | 882 > 955 |
| cores | 2.11 > 2.23 | 2.17 > 2.19 | 2.03 > 2.24 |
| promises broken | 0 > 0 | 0 > 0 | 0 > 0 |

## Not measured

- **overload.toml,** and so the most that the fleet can move. We stopped the script after nine minutes, before it had that row.
- **The p99 of belt wait and allocation as real processes.** Parcels that still waited at the end count as infinite, so both are infinite in all six runs. Nor were the outcomes of parcels on their way judged.
- **The steady state as real processes.** In 69 s only the first parcels reach a chute, so those deliveries and cores are not a full hall's.
- Slow disks, large ledgers, restarts of stations, solid robots, drivers and connectors, memory, and several halls or machines.
- Fixes after 33040be2, and what each fix costs by itself.
