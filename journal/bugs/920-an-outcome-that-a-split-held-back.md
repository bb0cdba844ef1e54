# 920. An outcome that a split held back is committed after its reason has gone

This bug is open.

## How it shows
A split of the wire begins in the instant in which a task is given up for its dead chute. The chute comes back, and minutes later the split heals. The outcome is then committed.

## Cause
The sequencer had evidence when it wrote the outcome. But a write can't be taken back, since every field of a row only grows.

## What was tried and failed
**Taking the write back** was built (06c3e1b0), and undone. An uncommitted outcome stopped spreading after 10 s, and its holders proposed a generation. That left the outcome out if the members that lacked it had kept running, and left no commit quorum.
It passed the test below, and 16 stories on sites of two to six stations. A tester then found three faults with real processes.

- A told `eject_down` became `cancelled`, in 2 of 4 runs. The sequencer reopened the row when it installed the generation, but a second split kept that from being established, and the next one had the outcome.
- After the same splits, the station's stream missed that outcome for good, in 2 of 3 runs.
- After a plain heal this bug still showed, in 5 of 6 runs. The proposer probably goes on at its fourth answer, before three members that lack the outcome have answered.

The first two are worse than this bug. Another attempt has to be modelled first.

**Committing a void first, and looking again,** was not built. The split can begin at the second write just as well. And a parcel whose token is void can't be delivered, whatever the second look shows.

## Test
`test_a_parcel_is_not_given_up_for_a_chute_that_has_been_back_for_minutes` in `tests/induct/test_overdue.py` is marked as a known issue.
