# The final figures, and the soak

The last change to `src` is 59a6c52. Three small fixes lie between it and 5c73293: 24c62b6, 1d03b8f and 59a6c52 itself ([14](14-last-failures.md), [05a](05a-the-roll.md)).
Real processes, `skerry run scenarios/NAME.toml --seed N`. A "VM" has 8 cores. No promise was broken unless it says so.

| scenario | commit | where | result, by seed |
| --- | --- | --- | --- |
| peak, 401-403, `--drain 120` | 59a6c52 | 32 cores, Intel | the README's table. 8.6 s is less than [07](07-what-each-is-worth.md)'s 11.5 only because these seeds are easier: the ratio to central went from 1.16 to 1.23. |
| peak, central, 401-403 | 5c73293 | one VM each | 6.27, 7.74, 6.27 s |
| burst, 401-403, `--drain 30` | 59a6c52 | 32 cores, AMD | allocation p99 0.74, 0.80, 0.50 s |
| burst, 401-403, `--drain 60`, alternately | 3dd4bc8; 5c73293 | the same | 0.47, 0.95, 0.66 s; 0.68, 0.75, 0.85 s. **No gain**, and none in cores: 17.4 against 17.8. |
| overload, 401 | 59a6c52 | 4 VMs | 16,680 an hour; 23 cores; allocation p99 0.79 s, and 11 s at worst |
| chaos, 407-409 | 59a6c52 | 3, 3, 2 VMs | saved 99.7, 100, 99.7%; delivered 99.1, 99.0, 99.3% of those; 3 late carriers met a voided token in each |
| chaos, 401-403; 404-406 | 5c73293; 24c62b6 | 3 VMs | at least 99.6% saved, and 99.1% of those delivered |
| merge, 405-407 | 59a6c52 | 4 VMs | first merge 0.87, 0.36, 1.24 s with 314, 71, 131 conflicting claims; second 0.18, 0.33, 0.27 s. Of 245 contests, 146 went to the best claim and 99 parcels had left their belts. None undeliverable. |
| merge, 401-402; 403 | 5c73293; 24c62b6 | 4 VMs | within 0.58 s; no contest missed |

## Storms
32 cores, `--drain 0`, seeds 401 to 403. In storm.toml each side claims its own tasks and names nobody for the other's, so it has disputed tasks but no rival claims. flood.toml's merge has up to 236.

| merge time | 3dd4bc8 | 5c73293, alternately with that | 59a6c52 |
| --- | --- | --- | --- |
| storm.toml, bundles of 4: 2,270 tasks | never, never, 12.4 s | 2.28, 3.40, 4.41 s | **3.20, 3.31, 3.89 s** |
| promise 4 | broken in all | **broken 417 times on seed 401** | kept |
| storm.toml as shipped: 1,170 tasks | never, never, 6.21 s | **5.35**, 2.53, 1.87 s | |
| promise 4 | broken in all | **broken 88 times on seed 401** | |
| flood.toml | never, never, 1.31 s | 1.58, 1.34, 1.18 s | |
| promise 4 | broken in all | **broken 926, 446 and 1 times** | |

"Never" is not within the 10 or 20 s that the run had left. Promise 3 broke in all of these but one (1.87 s). Seeds 401 and 402 of the last four rows ran on a contended host, and the old code on the more contended one.
The 417 also came while the machine waited for its host's processors (115 s in all, against 6 to 15), and not at the merge, which took 2.28 s. We didn't keep that history, so the cause is a guess.

## Other ground
`python benchmarks/trials.py scenarios/other/NAME.toml --seeds 101-104 -- ""`, on virtual time at 24c62b6. Before and central are from [07](07-what-each-is-worth.md). Noise is about 0.7 s.

| belt wait p99 | before | now | central | ratio |
| --- | --- | --- | --- | --- |
| a long shed | 8.3 | 9.0 | 8.3 | 1.08 |
| an L | 9.3 | 7.0 | 6.9 | 1.01 |
| 30% loss | 11.7 | 11.9 | 9.2 | 1.29 |
| mixed speeds | 11.6 | 11.2 | 9.5 | 1.18 |
| a 90 s split | 12.1 | 13.1 | 9.2 | 1.42 |
| a 10 m radio | 34.1 | 20.1 | 9.2 | **2.2** |

## The soak
scenarios/other/soak.toml, seed 201, on 4 VMs, at 5c73293: it had to start before the last three fixes. All 12,025 tasks were saved, and no promise was broken. `python benchmarks/soak.py DIR` found no bound exceeded
and nothing growing, in 58,900 samples. Means over the nodes:

| ten minutes from | 180 s | 780 | 1,380 | 1,980 | 2,580 | 3,000 | bound |
| --- | --- | --- | --- | --- | --- | --- | --- |
| belt wait, mean | 1.21 s | 0.95 | 0.77 | 0.81 | 1.24 | 1.08 | |
| belt wait p99 | 20.8 s | 11.1 | 7.7 | 8.6 | 15.6 | 12.6 | |
| dock bound p99 | 10.9 s | 7.5 | 5.9 | 6.9 | 11.8 | 9.1 | |
| a robot's PSS | 8.4 MB | 9.3 | 9.7 | 10.0 | 10.2 | 10.2 | 12 |
| an induct station's private memory | 23.5 MB | 24.8 | 25.6 | 26.0 | 26.2 | 26.4 | 32 and more |
| its rows | 120 | 246 | 266 | 263 | 267 | 273 | by retention |
| a book's places | 74 | 103 | 116 | 124 | 136 | 143 | 640 |
| a robot's disk | 23 kB | 37 | 50 | 64 | 78 | 88 | 1,200 |

Not everything is level after an hour. A book keeps a place for the longest queue that each belt has had, and a robot's write-ahead log needs half a day to fill. The largest robot had 11.4 MB of its 12.
The soak keeps finished tasks for 900 s, a quarter of a site's hour, so that it sees pruning. Its first ten minutes had a p99 of 20.8 s, which is above the 20 s that peak.toml must keep.

## As a new user
A fresh clone at 24c62b6, no root, 2 cores: `make demo` took 2 min 51 s with its set-up, beside a test run. The README's shed then ran under `sim` and `up`, a task sent by curl was `delivered` within 25 s, and Ctrl-C left no traceback.
