# 95. Untangling the stations

## The problem
A review of the node logic found it hard to follow. `InductNode` inherited from `RequestHandler`, and the two
shared a dozen private fields. A waiting request was a nest of closures with `nonlocal` flags. Classes wrote
each other's fields, and back-offs were written by hand. This code keeps every parcel safe, so the rule was
that no change may alter behaviour: three simulations and 40 fuzz seeds give the same histories before and after.

## What changed
- The induct station owns its request handler, as `station.requests`. Its `on_wire` first admits a message and
  then dispatches it.
- A waiting request is a generator. `Delivery` now reads in the order in which things happen: check the row,
  write it, wait for the commit, answer.
- `StaticPlan` stands in for the plan in an emulated run, so nothing checks for a missing one.
- Six back-offs share `Backoff`.
- Methods replace the writes to other classes' state, and `RobotNode._act` is three functions.
- Eight modules of under 80 lines went into their users.

## What was left out, and why
| proposal | why not |
| --- | --- |
| `Channel.send` takes the time | The ledger sends from `write`, `probe` and their callbacks, none of which knows the time. Most of its methods would gain a parameter. A node calls `Channel.advance` instead. |
| Tables that drive the handover and the overdue tracker | A parcel's state is its row, which other replicas change too. A stored state would be a second copy to keep right. The tables are in the modules' opening comments, and name the method behind each transition. |
| One table of when each peer was asked and heard | The three users mean different things. The failure detector keeps the oldest unanswered request, and only a ledger message clears it. The eject monitor keeps the latest question, for each ledger, and forgets it after a pause. A retirement needs the last message of any kind. One table would have to keep all three. |
| `Backoff` in the proposer and for plan stamps | The proposer was being changed at the same time. Plan stamps grow by half, with jitter. |

## What went wrong
- The renaming script had changed two keys on the disk, because msgspec stores a field under its name: the
  ledger's `head` and the robot's `notice`. An existing disk would have opened without an error, and with an
  empty header: epoch 0, no horizon, and no record of a gap. No history can show that, since every run starts with
  new disks. Both keys are pinned now, each with a test.
- I trusted the type checker to find every caller of the request handler. The fuzzer reaches nodes through
  untyped callbacks, and 25 of the 40 seeds failed until three more calls were mended.
- I expected the restructuring to shorten the code. Together with a sentence for each class it added 137 lines.
  Folding modules and removing repetitions took those away again, and only a few more.
