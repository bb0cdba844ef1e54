# 920. An outcome that a split held back was committed after its reason had gone

## How it showed
A split of the wire began in the instant in which a task was given up for its dead chute. The chute came back, and minutes later the split healed. The outcome was then committed. A station that died in that instant did the same at its next start.

## Cause
An outcome that rests on a chute's silence is right only while that silence lasts. But an uncommitted write was passed on without a time limit, and the sequencer carried it into every later generation.

## Fix
Such an outcome lapses after 10 s (`ledger/give_ups.py`). The replicas that hold it then show it to nobody else, and propose a generation. Its proposer has each member's rows as of its promise. If those that lack the outcome leave no commit quorum, and have kept running, it was never committed, and the task is open in the initial state.

This adds no rule to the quorums. Those members alone would have been enough to give the initial state, had the holders been silent. The lapse only keeps the outcome from spreading first, so no answer rests on a clock.

An outcome that may have been committed stands, since a client may have been told. That is so if a commit quorum got it and only the answers were lost, or if the members that lack it have restarted, and may be on old disks.
`no_robot` does not lapse, since its hour has passed whatever follows.

## Test
`tests/ledger/test_give_ups.py`, and `test_a_parcel_is_not_given_up_for_a_chute_that_has_been_back_for_minutes` in `tests/induct/test_overdue.py`. The Spin models have no outcome that is taken back.

## Cost
The ledger forms one more generation when such a split heals. If the chute is still dead, the task ends `give_up_s` later. Nothing is added to any message or disk.

## What was tried and failed
- At first the sequencer took back only what had lapsed in its memory. A restarted station that running mirrors let in keeps the rows of its disk, so it brought the outcome back.
- Committing a void first, and looking again, was dropped on paper. The split can begin at the second write just as well.
