# 2281. Commissioning in three commands

**Problem.** A site of 44 nodes took 70 edits of addresses, 132 file copies and 44 starts, and the README's first site needed a checkout.
The first version is in commit e0382b6b, which was never released. Figures marked *then* are from its journal, and were not measured again.

## The inventory

Hosts, zones, capabilities and labels alone would still have left 600 robots' files to edit for their vehicles. So a column such as `vehicle.broker` sets any driver's setting, and is checked against that driver's own types.
Reading each cell as TOML would turn a serial number into an integer, so a cell stays text if the setting takes text.
Rows with only a kind are matched to the map's stations in order. One forgotten row would then put every later label on the wrong chute, so that is allowed only if the counts agree.
An inventory is read once. Keeping it as a second source beside `site.toml` was not built, since the two could disagree.

The first version predates the rules for stand-ins, and had these faults:

| fault | now |
| --- | --- |
| The first plan of a real site declared nothing, so stations took the site for a trial until a real node was heard. | `[equipment] real` is in version 1. `skerry bundle` refuses while the nodes' files name more than the plan. |
| A row could say `bench` among real vehicles, and got a stand-in by default beside real belts. | Both are refused. |
| A forgotten `belt.kind` made a blind stand of a belt. | It is refused, and a stand says `none`. |
| Two stations could be given one Modbus block. | It is refused, as one vehicle for two robots is. |
| `up` killed a node 15 s after SIGTERM, though a node may now need a lift and 21 s. | It waits for a lift and 30 s. |
| `up` proposed a made-up parcel on a real site. | It does so only on a trial. |

Two inventories were saved again in 115 ways, as spreadsheets and people do. None was misread. A decimal comma, `1.0` for a whole number, an exponent and the heading `Vehicle.Serial Number` were refused, and are now read.
`1,500` stays refused, since it is ambiguous. A title above the header is refused with its cause.

| Hallbrook's 940 nodes, each on its own host, with VDA 5050 vehicles and Modbus stations, on a busy machine | seconds |
| --- | --- |
| `init`, with every file synced, three runs | 4.7, 5.8, 5.3 |
| refusing a label that comes again in the last row | 0.7 |
| one bundle | 1.7 |
| all 940 bundles | 8.0 |

Those 940 nodes were not started. From a git URL, `pip install` took 121 s with a compiler, and the README's three commands then had a parcel delivered in 21 s.

## Bundles

A bundle is made from what its nodes' own files name, and never by leaving things out of the folder, so a new kind of secret can't get in unnoticed.
Its `install.sh` first only copied, and so overwrote disks, newer keys and edited files. It now asks a hidden command first, since a shell can't read a plan.

## `skerry up`

It forks its nodes after one import. For the example's ten nodes on two cores, alternately, until the induct stations were ready (*then*):

| | seconds | CPU seconds | PSS, MiB |
| --- | --- | --- | --- |
| a `skerry node` for each | 8.7, 8.2, 7.1 | 16.8, 15.9, 13.5 | 603, 600, 597 |
| `skerry up` | 2.3, 2.8, 2.7 | 3.0, 3.3, 3.6 | 303, 300, 300 |

The price is that a restarted node runs the code that `up` loaded, so a new release needs a new `up`.
`up` tells a scenario from a site by `--out`, which a scenario has always needed. Looking for a folder would have changed what a released command line does beside a site of the same name.
