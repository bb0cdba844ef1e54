# 260. A start on a lossy wire backed off

## How it showed
With a fifth of all messages lost, 5 of 200 starts of three empty stations took over 2 s. `test_a_site_starts_within_two_seconds_on_a_lossy_wire` makes 40, and passed by luck.

## Cause
A proposal is repeated every 50 ms. But the commit of the new generation and of its sequencer's epoch was repeated like any write, with a back-off, so five lost round trips took 1.55 s.

## Fix
Until both are committed, there is no back-off from a peer that is not silent. An offer of a generation and a request for rows are repeated after 50 ms too, and not 100.
In 3,000 such starts, two thirds of them with empty disks, the slowest took 1.55 s.

## Test
`test_a_ledger_that_stands_still_does_not_back_off_from_a_mirror` in `tests/ledger/test_lost_messages.py`, which fails without the fix.

## Cost
Up to 20 repeats a second to each peer while a ledger stands still. A station that takes over 50 ms to send rows, for a recovery or a list, is asked twice as often as it was.

## What was tried and failed
With the first change alone, the slowest of 3,000 starts took 1.85 s, which was too close.

## Attempt to break it
With the group commit of bug 225 merged in, none of 1,440 starts over 12 seeds was late. The slowest took about 1.5 s.
