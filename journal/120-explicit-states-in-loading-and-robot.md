# 120. Explicit states in the handover and the robot

## The problem
`HandoverControl` had 672 lines and 25 fields. Its docstring listed 16 transitions, but the code had none of them by name. A parcel was on offer if its rank was not `None`.
A loading's state was the flags `held` and `lost`, and whether `call_off_at` was infinite. That last one carried a safety rule: only the sequencer that ordered a loading may call it off.
`RobotNode`'s mode was the order of the branches in `_destination`, and the same class gave the drive orders, which traffic control has to replace.

## What was built
- A `Loading` has a `Stage`, and every change goes through one table. The hidden state turned out to be a pair of stages: `HELD` can be called off, and `BOUND` can't.
  The table first had six stages in doubt. Once every belt held its loadings, two of them went, with the belt's answers `HELD` and `NOT_MOVED`, which no belt gave any more.
  Tests now hold the rules on the table itself, such as that no path leads from a lift to a call-off.
- The queue, the ranks, the berths and the withheld chutes each have a file. The longest has about 240 lines.
- A robot has one `Job`, with a purpose and a place. `Navigator` is given only the place and the rules for keeping a berth.
- The tracker of overdue parcels lost its timer and its allowances to two files, and went from 467 lines to 350.

## Options that were weighed, and not built
- **One enum for the parcel, from saved to handed over.** Missing and on offer are independent: a missing parcel that is being redirected stays in the views. So the queue has a record `Offer` or none, and only the loading has a table.
- **The award as a loading's first stage.** During an award the parcel is still on offer and can be cancelled, so it would have been in two places at once.
- **A table of transitions between a robot's jobs.** Any job can follow any other, since the job is worked out from the deck and must be after a restart. A table would allow everything.

## What the one transfer path then showed
In a fuzz seed, a robot that had crashed just before its pick came back for it, and stood in the line behind idle robots. The station asked nobody to make way while it had a loading in doubt, so after 30 minutes the task ended `unconfirmed`.
It now asks whenever a vehicle says that it is coming back and no other loading moves the line.

## How we know that nothing changed
`benchmarks/history_digests.py` hashes the counters and all events but `usage` of fuzz seeds from four ranges, with slow transfers, drains, late copies and changes of the site.
The first 40 of each range gave the same 160 digests before the split of the handover, after it, and after that of the robot. The first 25 of each gave the same before and after the split of the tracker.
