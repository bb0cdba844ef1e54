# 346. Commissioning in three commands

**Problem.** A site of 44 nodes took 70 edits of addresses, 132 file copies and 44 starts. The times below are from a busy machine, so they are upper bounds.

**The inventory.** Hosts, zones, capabilities and labels alone would still have left 600 robots' files to edit for their vehicles. So a column such as `vehicle.broker` sets any driver's setting.
Reading each cell as TOML would turn a serial number into an integer, so a cell stays text if the driver's own type takes text.
Rows with only a kind are matched to the map's stations in order. One forgotten row would then put every later label on the wrong chute, so that is allowed only if the counts agree.
An inventory is read once. Keeping it as a second source beside `site.toml` was not built, since the two could disagree.

| Hallbrook's 940 nodes, each on a host of its own, with VDA 5050 vehicles | seconds |
| --- | --- |
| `init` into memory, three runs | 2.0, 2.2, 2.1 |
| `init` onto a disk, with every file synced | 4.1 |
| refusing a label that comes again in the last row | 0.8 |
| one bundle | 1.3 |
| all 940, with `--all` | 3.6 |

The guess that 3,800 syncs would need batching was wrong. Hosts given by name showed that the radio took only a numeric interface, which is mended.

**A bundle** is made from what its nodes' own files name, and never by leaving things out of the folder, so a new kind of secret can't get in unnoticed.
It has no `endpoints.json`, since that holds the operator's token.

**`up` forks its nodes** after one import. For the example's ten nodes on two cores, alternately, until the induct stations were ready:

| | seconds | CPU seconds | PSS, MiB |
| --- | --- | --- | --- |
| a `skerry node` for each | 8.7, 8.2, 7.1 | 16.8, 15.9, 13.5 | 603, 600, 597 |
| `skerry up` | 2.3, 2.8, 2.7 | 3.0, 3.3, 3.6 | 303, 300, 300 |

The price is that a restarted node runs the code that `up` loaded, so a new release needs a new `up`. The 940 nodes were not started.
`up` tells a scenario from a site by `--out`, which a scenario has always needed. Looking for a folder would have changed what a released command line does beside a site of the same name.
