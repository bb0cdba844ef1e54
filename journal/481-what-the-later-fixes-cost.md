# 481. What the later fixes cost

This compares ccd95330 with dfe8ed99, which is 114 commits of bug fixing later, merges included. The method is that of [480](480-what-the-fixes-cost.md), with other cuts and seeds, so the two entries' figures can't be compared. Each cell is "earlier > now".

**No promise broke in any run that finished, and real processes showed no cost in median times or cores.** Solid robots in narrows delivered 0.5 to 1.7% less on every seed. solid-overload did not finish.

Both commits were built with `make compile`, on a quiet 32-core AMD EPYC virtual machine.

## As real processes

real-peak.toml with its 600 robots, cut to 120 s with a warm-up of 40 s. The commits took turns, the earlier one first, with one run for each seed.

```sh
shorten() { sed "s/^duration_s.*/duration_s = $2/;s/^warmup_s.*/warmup_s = $3/" scenarios/$1.toml > scenarios/cut-$1.toml; }
shorten real-peak 120 40
unshare -rn sh -c 'ip link set lo up; .venv/bin/skerry run scenarios/cut-real-peak.toml --seed 48101 --drain 0 --out runs/48101'
```

A save is the time from a task's `Submit` to its `Ack` in the run's history, for all 381 to 415 tasks, warm-up included. The other figures are from `report.json`.

| figure | seed 48101 | seed 48102 | seed 48103 |
| --- | --- | --- | --- |
| save p50, ms | 18.0 > 17.3 | 17.5 > 16.8 | 17.5 > 17.3 |
| save p99, ms | 60.1 > 50.5 | 30.8 > 28.5 | 35.2 > 32.2 |
| slowest save, ms | 1,156.1 > 366.3 | 34.2 > 32.3 | 428.5 > 459.5 |
| belt wait p50, ms | 38.5 > 37.1 | 35.5 > 34.1 | 37.6 > 36.8 |
| allocation p50, ms | 20.4 > 19.2 | 18.2 > 17.0 | 19.7 > 19.0 |
| parcels after the warm-up, all saved | 277 > 277 | 239 > 239 | 296 > 296 |
| of those, still on a belt at the end | 5 > 5 | 5 > 6 | 14 > 13 |
| of those, not allocated at the end | 4 > 4 | 2 > 3 | 10 > 8 |
| deliveries an hour, as the hall starts up | 4,455 > 4,455 | 4,185 > 4,185 | 4,185 > 4,095 |
| cores | 2.47 > 2.43 | 2.26 > 2.16 | 2.54 > 2.41 |
| a robot's memory (PSS), MB | 10.68 > 10.65 | 10.64 > 10.75 | 10.71 > 10.68 |
| a robot's B/s | 855 > 812 | 685 > 690 | 810 > 780 |
| emulator's lag p99, ms | 8.02 > 3.09 | 3.74 > 4.53 | 3.09 > 3.09 |
| promises broken | 0 > 0 | 0 > 0 | 0 > 0 |

The medians fell by 0.2 to 1.4 ms. We claim no gain, since the seeds differ by as much and the order never changed. The earlier commit's run of seed 48101 was disturbed: the machine's processors waited 15 s in all for their host, against under 2 s in each of the next four runs. The last run has no such figure of its own.

## On virtual time

These ran after the real processes had ended, all 30 at once: five scenarios, three seeds and both commits. real-burst ran whole. narrows was cut to 360 s with its warm-up of 180 s, and the others to 120 s with one of 40 s. In each checkout, for example:

```sh
shorten narrows 360 180
.venv/bin/skerry sim scenarios/cut-narrows.toml --seed 48101 --drain 30 --out runs/narrows-48101
```

| scenario | seed | belt wait p50, s | belt wait p99, s | allocation p50, s | allocation p99, s | deliveries an hour | a robot's B/s | promises broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| real-burst | 48101 | 6.67 > 6.49 | 30.9 > 30.9 | 0.298 > 0.274 | 0.419 > 0.377 | 3,375 > 3,375 | 2,184 > 2,271 | 0 > 0 |
| real-burst | 48102 | 4.77 > 4.77 | 35.3 > 35.3 | 0.331 > 0.368 | 0.56 > 0.43 | 4,050 > 4,050 | 2,406 > 2,362 | 0 > 0 |
| real-burst | 48103 | 7.33 > 7.33 | 37.4 > 37.4 | 0.377 > 0.26 | 0.538 > 0.392 | 1,575 > 1,575 | 2,239 > 2,337 | 0 > 0 |
| hot-docks | 48101 | 0.011 > 0.011 | 16.1 > 16.1 | 0.008 > 0.008 | 0.195 > 0.264 | 2,340 > 2,340 | 526 > 529 | 0 > 0 |
| hot-docks | 48102 | 0.011 > 0.011 | 22.7 > 22.6 | 0.008 > 0.008 | 0.218 > 0.177 | 3,060 > 3,060 | 517 > 516 | 0 > 0 |
| hot-docks | 48103 | 0.011 > 0.011 | 19.6 > 19.7 | 0.008 > 0.008 | 0.244 > 0.271 | 1,890 > 1,800 | 526 > 528 | 0 > 0 |
| poor-radio | 48101 | 0.011 > 0.011 | 12 > 12 | 0.008 > 0.008 | 0.423 > 0.441 | 4,950 > 4,995 | 924 > 950 | 0 > 0 |
| poor-radio | 48102 | 0.011 > 0.011 | 9.36 > 7.21 | 0.008 > 0.008 | 0.505 > 0.28 | 4,590 > 4,590 | 841 > 805 | 0 > 0 |
| poor-radio | 48103 | 0.011 > 0.011 | 10.1 > 10.1 | 0.008 > 0.008 | 0.557 > 0.415 | 4,275 > 4,275 | 1,004 > 980 | 0 > 0 |
| narrows | 48101 | 0.011 > 0.175 | 25.4 > 20.8 | 0.008 > 0.014 | 0.094 > 0.086 | 3,980 > 3,960 | 586 > 611 | 0 > 0 |
| narrows | 48102 | 0.011 > 0.011 | 15.7 > 18.8 | 0.008 > 0.008 | 0.113 > 0.101 | 3,440 > 3,380 | 445 > 456 | 0 > 0 |
| narrows | 48103 | 7.17 > 6.87 | 26.4 > 28 | 0.03 > 0.03 | 0.19 > 0.117 | 4,120 > 4,100 | 667 > 671 | 0 > 0 |

Two figures became worse on all three seeds, both in narrows: deliveries, by one to three parcels of about 200, and a robot's bytes, by 0.6 to 4.3%. Three seeds can't tell that from chance, and we did not look for a cause.

## Not measured

- **solid-overload.toml,** and so the most that the fleet can move. We stopped its six runs after 274 s, before either commit had a report.
- **The p99 of belt wait and allocation as real processes.** Parcels that still waited at the end count as infinite. Only one p99 was finite: the earlier commit's allocation on seed 48102, at 0.56 s.
- **The steady state.** In 120 s the hall is still filling, so those deliveries and cores are not a full hall's. Nor were the outcomes of parcels on their way judged.
- **Sites with one or two induct stations,** whose saves now wait for a checkpoint. [Bug 1127](bugs/1127-a-single-copy-went-back-in-silence.md) has their figures: with one station, the median save rose from about 11 to 19 ms.
- skewed-burst, merge, low-batteries, overload and real-peak on virtual time, which `benchmarks/regressions.py` also runs.
- Slow disks, large ledgers, restarts of stations, tracks, drivers and connectors, the stations' memory, and several halls or machines.
- The 41 commits from 33040be2, where 480 ends, to ccd95330, and what each fix costs by itself.
