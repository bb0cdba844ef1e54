# 280. Evacuating a silent station

## The problem

The tasks of a dead station could not be cancelled. Staff who moved its parcels to another belt got two deliveries on record once it returned. The only remedy was `retire`, which is for good.
The danger is a false `cancelled`: a silent station may be paused or cut off, with a loading ordered.

## Options

Only the third was built. The others were given up on paper.

1. **A mirror writes `cancelled`.** The join would keep both that and a carrier, and it would outrank a `no_robot` that the owner has told. A fence on each row takes two more commits, and a restarted owner can't tell whether its carrier came before the fence.
2. **A mirror becomes the sequencer for a while,** as after a retirement. It would also keep the timers and give tasks up, the ledger needs a way back, and a deposed owner that still runs stops its process.
3. **The cancellations are part of a generation's initial state,** as a seal's outcomes are. Nobody takes office. The state has a new epoch, in which the cancellations are numbered, so a later seal knows them to be committed. The owner takes the path of a new volume: it drops its uncommitted writes and scans its belt. This needs no new message and one field in the header.

Safety does not need the owner's silence, so that is only a guard against a mistaken name. Retirement pings for 1.5 s in each request, which would leave a slow disk 0.5 s for a generation. So the failure detector's silence counts, with 0.4 s of pings on top.

## Checks

`evacuation.pml` has no error in 17.3 million states: four replicas, two generations, one crash with an old disk. The tests run three smaller sizes, and five planted bugs.
The new epoch is needed less against a carrier than against an uncommitted *save*, which would come back after the report had left that task out.

The fuzzer found three faults in 100 and then 130 seeds, none of them in the protocol that the model covers.

| seed | what happened | mend |
| --- | --- | --- |
| 700013595 and three more | An owner behind the cut took the evacuation's cursor for a lost history's, and streamed everything again. | A cursor that it has not given out needs a quorum first. |
| 700013539 | A crash kept a parcel out of the belt's file. Its open row would have put it back; cancelled, it stood unlisted at the head of a belt with no scanner. | Such parcels are diverted at the start. |
| 700000118 | A chute that was silent before the cut stayed withheld for good, since the new epoch never noted the end of that silence. A new volume takes the same path. | A new epoch forgets silences. |

My first staff took parcels from the middle of a first-in, first-out belt, which the checker calls a broken order. They now take only heads.
Seed 700013517 showed bug 920, which needs no evacuation.

As real processes, six stations took 1,186 tasks in batches through ten evacuations (a dark host, a pause, a cut, an old disk and an empty one, twice each). No cancelled parcel was picked up, and a follower that kept restarting got each outcome once. None of those ten met a loading in doubt.

`skerry evacuate` took 1.1 to 1.5 s. Straight after a kill it took 2.5, 3.0 and 7.1 s with syncs of 50, 200 and 400 ms.

## Left as it is

The parcel of a carrier that is lost while its station is down gets no outcome until the station returns or is retired, since nobody keeps its timers.
