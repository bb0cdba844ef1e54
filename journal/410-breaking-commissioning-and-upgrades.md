# 410. Trying to break commissioning and upgrades

[Commissioning](346-commissioning.md) and [upgrades](355-upgrades-without-a-stop.md) were used as a hub's engineer would use them. Plain use worked. What broke was the second step after it: adding a robot, installing again, or asking an old site how to upgrade it.

## What broke, the worst first

| what was done | what happened | now |
| --- | --- | --- |
| `plan add robot` among real vehicles, or one row with its vehicle's cells empty | The robot got a stand-in, which moves nothing and says that it has delivered. | It gets the others' driver with no settings, and refuses to start. The row is refused. |
| `skerry upgrade` against a running site of format 2 | Such stations answer the survey, so it named a chute as safe to restart. | It refuses, and gives the steps for a whole site. |
| `--accept left-behind:robots` with no API in reach, or just after the stations' start | Every robot counted as left behind, so a raise would stop the fleet. | It needs an API's answer, and a robot must have been silent for the usual time. |
| `install.sh` after a trial by `skerry up` in the bundle | The trial's disks were copied over those in use. | Refused. |
| `install.sh` of an older bundle, or of another site or computer | Keys, the plan and edits on that computer were overwritten. | Refused. An edited file is kept beside the new one. |
| An inventory with TLS | `endpoints.json` said `http`. | It says `https`. |
| An inventory with no `map_id`, a broker without a port, or a serial number filled down | It was accepted, though those robots can't run. The test of 940 nodes had the first mistake itself. | Refused with line and column. |
| Hosts by name, where `/etc/hosts` gives a computer's own name as 127.0.1.1, as Debian's does | Its nodes listen on loopback, and nothing said so. | `install.sh` refuses, and `up` says it. |
| `skerry up` | It never said why it was not ready, ignored Ctrl-C until its last fork, and restarted no node once `logs/` was gone. | Mended. |

The checks of `install.sh` are in a hidden command, since a shell can't read a plan. Refusing every node's file that differs was not chosen, since then no bundle could change one.
A stand-in among real vehicles is still allowed where the row says `bench`.

## What held

All times are from a busy machine, with the disks in memory.

**Old sites.** One made and filled by 2a90ffed, and one by c797c33e, each had 14 nodes, four plans, a closed aisle, drains and 48 tasks. Each was killed with parcels on their way, and started by `skerry up`.
No outcome changed, the drained robots and chute were still drained, and all 47 parcels that were not cancelled were delivered.

**940 nodes** from an inventory, installed from a git URL, ran under one `skerry up` on loopback addresses and 25 shared cores. They were ready after 88 s, had delivered a parcel after 119 s, and took 11 GB (PSS).
The 600 robots took about 20 cores meanwhile. On loopback each hears all the others, which is the likely cause. With 20 robots, the same 340 stations ran on two cores.

**An upgrade of real processes** is `pytest -s tests/upgrade/test_faults.py`: ten nodes on two cores, each host from its bundle, and a new task at each belt every 0.1 s. One station goes back on the way.

| run | longest time between two saved tasks, s | across a station's own restart, s |
| --- | --- | --- |
| 1, beside a type check | 0.73 | 2.9 to 3.3 |
| 2 | 0.47 | 1.8 to 3.4 |
| 3 | 0.42 | 1.7 to 2.5 |
| 4 | 0.51 | 1.3 to 1.6 |

The test prints these and asserts only that no task is lost, since no test may depend on the machine's speed.
A raise also outlasted a command that was killed after its vote, a mirror that then went back and was paused, and a lost disk. In one run by hand, two mirrors were cut off between the vote and the spread, and the longest pause was 0.53 s.

| seconds, one run each | 10 nodes | 940 | 10,340 |
| --- | --- | --- | --- |
| `init` | 0.5 | 1.5 | 10.5 |
| one bundle | 0.5 | 0.6 | 2.3 |
| all bundles | 0.4 | 2.8 | |
| `plan add robot` | | 0.4 | 2.5 |

`skerry upgrade` took 0.8 s for 10 nodes, and 7.6 s for 360 that shared its two cores.
