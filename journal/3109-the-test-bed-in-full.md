# 3109. The test bed in full

This entry has the parts and limits of the emulated radio, and of a run on several machines. It is the text of the manual at a32d9c24, which [was shortened](../docs/3100-a-manual-by-the-readers-job.md), and it is not kept up to date.

## The emulated radio

`skerry sim` and `skerry run` ask the same code who hears a frame and how late: `world/radio_links.py` for the links, and
then `world/radio_model.py` (`mac = "cap"`) or `world/csma.py` (`mac = "csma"`). [FORMAT.md](../scenarios/FORMAT.md) defines
both models. This page says what each command adds, and where the two differ.

### Which frames wake a node

A frame wakes its hearer only if [its digest differs](3105-the-auction-in-full.md#gossip-gossip) from the hearer's own, or if it names the hearer as its callee (`Radio.sleep_through` in `model/ports.py`). Others are handed over at the hearer's next step. Frames wake a node
at most once every `RADIO_GAP_S`, and not while it *naps*. On a real site the kernel applies the rule, with a socket filter
(`runtime/drivers/udp_radio.py`). In a run the emulator does, and reads the digest and the nap from shared memory.

### In a run

```
radios ──▶ ingress and air ──▶ shards ──▶ radios
              ▲▼
        other machines
```

Within a machine, frames travel through rings in shared memory (`machine/rings.py`). The only system calls for a frame are those that wake a node.

| part | module in `link_emulator/` | what it does |
| --- | --- | --- |
| links | `connectivity.py` | Works out the links ten times a second, from the positions that the world server sends, and records the groups. |
| driver | `node_radio.py` | A node's outbox, its inbox, and the bell that wakes it. |
| ingress | `ingress.py` | Collects frames once a millisecond, and counts them. |
| forwarder | `radio_forwarding.py` | Carries a frame to the machines where it has a hearer: in the same millisecond if it names a callee, or if its digest is new for its sender or differs from that machine's, and else within 20 ms. |
| air | `air.py` | Asks the model who gets each frame, and when. |
| shard | `shard.py` | Holds each frame until it is due, puts it into its hearer's inbox, and rings the bell. Counts lag. |

A machine with over 450 radios has one shard for each 900, and at least two. A lone shard runs inside the ingress process.

No frame comes earlier than the model says. A run differs from `sim` in these ways:

- Frames are due on whole milliseconds, and a relay answers just after one. So a flood's hop takes about 0.7 ms longer.
- The emulator keeps the gap between a node's wake-ups, and its naps, as a network card's interrupt moderation does. A node on
  a site keeps them with a timer, which costs one more wake-up, without a step, after each run of frames.
- A node on a site makes a system call for each frame that it sends or hears. A run's processor time leaves that out.
- A node that has 1 MB of frames unread loses further ones, as a socket would.
- Anything else is *lag*, which the report gives. An emulator that takes 50 ms for each of two turns in a row throws its waiting frames away, since a standing queue would make all frames too late to be believed. Each of those counts as a minute late, as does a frame for which the emulator has no room.

### Shared air

`sim` and `run` both wake nodes on whole milliseconds, which would make their frames collide far more often than real ones do.
So each gives a sender a random phase within the millisecond, and takes it off again on delivery.

Where FORMAT.md leaves a choice, the model does this: the 34 µs of silence count from when a frame reaches the head of its
queue; a slot that is cut short is counted again; the 64 frames exclude the one on the air; and what a node has queued when
it crashes or pauses is not sent. The report counts a collision once for each receiver that would otherwise have had the frame.

Any sender may delay any other within microseconds, so the model of shared air runs in one process, and is refused on several machines.

### Limits

The links, both models and the shard are [compiled](../CONTRIBUTING.md#hot-modules). Without a C compiler they give the very same
results, but too slowly for a full hall in real time. The report then says that the emulator fell behind.

The model of shared air and the world server are one process each. With 3,300 solid robots each takes up to 0.65 cores.
If those vehicles have scanners, each needs about 1.25, so such a fleet can't run in real time.

A run of 500 nodes or more on one machine keeps its history in `/dev/shm` until it ends, if that has 2 MB a node free. The nodes' own disks stay real.
A run that is killed with SIGKILL leaves that history in memory until the next run in the same folder.

`python benchmarks/short_run.py` shows what each kind of process takes in the first minutes of a large run.
`python benchmarks/emulator.py` measures cost and lag, and
compares loss and delay with `sim`'s. `make test-full` compares shared air with ns-3.

## One fleet on several machines

### What runs on a machine

```
coordinator ── HTTP: the load ──▶ induct stations ◀── wire (UDP) ──▶ eject stations

robots, induct stations ◀── radio frames ──▶ link emulator ◀──▶ other machines' link emulators

all nodes ◀── vehicle, dock, belt, chute ──▶ world server ◀──▶ other machines' world servers
                                                  │
                                                  ▼
                                             fork servers
```

The *coordinator* submits the load, serves the control address and measures costs. The *world server* runs the physics, the faults and the links.
The *fork servers* start the nodes, and signal them to crash or pause. Robots, eject stations and induct stations have separate ones, and Linux gives each its own share of the processors. So an overloaded machine slows the robots first. On two cores or fewer, a hall [may still stop saving tasks](../docs/known-issues.md).

A lone machine runs the same processes, with no peers to talk to. Robots are dealt out in strips by where
they start, stations and tasks evenly. With three machines or more, no two replicas of a ledger share one,
and with six or more it has all six. On exactly three, a ledger [stands still](3101-the-ledger-in-full.md#smaller-sites) while any of its replicas is down, so a lost machine stops every station. On a lone machine each station counts as a host of its own.

- **Radio.** A frame goes only to machines where it has a hearer ([emulator.md](3109-the-test-bed-in-full.md)). The real network's delay counts towards the scenario's, and any excess shows as the emulator's lag.
- **Physics.** Every world server has the whole floor, and decides only for its own nodes. What it decides goes into the *event log*, which every machine keeps whole.
- **Views** stay on their machine until the run ends. The machine that judges uses all its cores, and 14 bytes of memory a view.
- **Clocks.** Machines need no NTP. Each follows the first that it can reach, and records how far off it may be.
  The report states the worst case, and the checker allows for it where two events' order matters.

### When a machine is lost

| what happens | the fleet sees | the history says |
| --- | --- | --- |
| power loss, or killed | its nodes crash | `down` 0.2 s after its last heartbeat; `unwitnessed` from its last sync (about 2 s) |
| back with an empty disk | they start with empty disks; decks, belts and poses are as they were | `down` with `disk` empty, `up`; `unwitnessed` for its whole earlier incarnation |
| paused for over 1 s | its nodes pause | `down` and `up`, by the gap in its own heartbeat |
| partitioned | no radio, dock or wire crosses; each side works on | each side's own `groups`; `apart`, from each machine that misses another |

The lost machine's share of the load passes to the next one, so the load doesn't ease off. `unwitnessed`
nodes' views are not judged, and the report says how many node-seconds that was. Nor is it judged whether their 503s were needed. Parcels are judged in full.

`python benchmarks/machine_faults.py OUT` says what such faults cost the stations that stayed up.

### Limits

- All machines must be there at the start, and at least one must stay: if all stop at once, the run is over.
- A machine that is cut off and *then* loses its disk takes with it what happened on it meanwhile. The world
  forgets that too, so a handover in that stretch can be made again without the checker seeing two.
- If a machine and the next two lose power within the same 0.1 s, the world may forget what it did in that time.
- A machine whose part of the run fails while it is cut off can tell nobody. It counts as lost, unless it comes back with its
  folder or that is given to `skerry gather`.
- A fault from the scenario's schedule happens once on each side of a partition.
- The dock link is no better than the network: across a partition a robot can't dock, where a real one could.
- The event log grows for as long as the fleet runs, in memory and on disk. It is a test world, not a site.
- All machines must run the same code: one that differs is not heard.
- Names are looked up once, at the start.
- `--strategy central`, shared air, a swap time, batteries, solid robots and chutes that fill run on one machine only.
