# 13. Exploring the protocol exhaustively, twice

The real logic has timers, tickets and random numbers, so its states can't usefully be hashed, and a full
exploration of its interleavings is out of reach. A model can be explored in full, but may differ from the code.
So we do both, and each covers a weakness of the other.

## The model: every interleaving
`tests/induct/ledger.pml`: one parcel, three keepers, and an eject station with two lives that may lose its disk.
Every timeout is a free choice. Keepers crash between any two writes, with the disk kept or empty; messages are
lost, delayed and reordered. Old disks are left to the other exploration.

    spin -DVISITS=2 -DCRASHES=2 -a ledger.pml && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E -n -w27

| keeper crashes | requests for clearance | copies in flight | retirement | states | errors |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1 | | 1,274,125 | 0 |
| 2 | 1 | 1 | | 8,877,037 | 0 |
| 1 | 2 | 1 | | 13,321,424 | 0 |
| 2 | 2 | 1 | | 90,738,830 | 0 |
| 1 | 1 | 2 | | 34,058,117 | 0 |
| 1 | 1 | 1 | yes | 6,012,847 | 0 |
| 0 | 2 | 1 | yes | 6,733,880 | 0 |

Seven planted bugs are each caught: acknowledging before the row settles, catching up from one mirror, no fence
between lives, sending the void before it settles, trusting any life's "never took it", trusting the ledger over
the belt, and granting on an earlier request's value.

The first model didn't finish in 100 s. It shrank by acting on a settled value at once and not storing it, by
dropping a finished row's history, and by making the second request an option. The model leaves out the robot's
word (that it dropped the parcel, rejected it, or still has it), pruning and the queue.

## The real logic: every placing of a few faults
`tests/induct/explorer.py` numbers the points of a story and strikes each with each fault. A message is lost or
held up for 3 s; at a write, a belt or a chute the power is cut, with the disk kept, old or empty. Of a stream of
repeats only some are numbered. The tests run eight stories with one fault each.
`python -m tests.induct.explorer 2` takes about two minutes a story on six cores. At commit be510fe we ran three:

| story | points | runs | broken promises |
| --- | --- | --- | --- |
| `delivery` | 79 | 37,073 | 0 |
| `no_witness` | 77 | 36,045 | 0 |
| `late_carrier` | 93 | 50,439 | 0 |

**Planting bugs tested the explorer more than the code.** Three of our first five survived. A second handover
needs a second robot, and the story had one. A forgotten void needs a crash of a station that is doing nothing,
and there were points only where it acts. The third never came into play in its story; we put a sharper one in its
place, with a story whose carrier can't vouch for its drop. Now all five are caught.

Neither exploration found a bug in the code. The fuzzer found several ([11](11-outcomes.md)), nearly all about
*when* evidence counts as lacking, which the model leaves free.
