# 920. An outcome that a split held back is committed after its reason has gone

This bug is open.

## How it shows
A split of the wire begins in the instant in which a task is given up for its dead chute. The chute comes back, and minutes later the split heals. The outcome is then committed.

## Cause
The sequencer had evidence when it wrote the outcome. But a write can't be taken back, since every field of a row only grows.

## What was considered
Neither of these was built.

- **Commit a void first, look again, and then write the outcome.** The split can begin at the second write just as well. And a parcel whose token is void can't be delivered, whatever the second look shows.
- **Take the write back.** The sequencer can't tell a write that reached nobody from one whose answers were lost. A mirror may have committed that one, and told a client. So taking it back needs a change of generation that leaves out a value which some of its members hold. That changes the protocol on which every saved task rests, and would have to be modelled first.

## Test
`test_a_parcel_is_not_given_up_for_a_chute_that_has_been_back_for_minutes` in `tests/induct/test_overdue.py` is marked as a known issue.
