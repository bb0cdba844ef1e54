# 4008. A write-off took a cancel back

## How it showed
The tester of the core cancelled a task on a site of three, killed two stations half a second after the 200, and wrote them off. The task then read `unconfirmed`. The audit had excused this for 5 s.

## Cause
A seal keeps only outcomes that its survivors know to be committed. They held the cancel, but heard of its commit a second later, and wrote that to their disks two seconds after that.

## Fix
A replica that learns of an outcome's commit writes a mark into the row, and clients are told only once the mark is committed (`ledger/final_outcomes.py`). The mark is round 0 of the row's votes, which 0.5.0 already merges, so it needs no protocol level. The audit's excuse is gone.

## Test
`tests/ledger/test_final_outcomes.py` kills the stations at the instant of the answer, with and without a restart of the survivors.

## Cost
A cancel and a give-up take two commits in place of one. Saves and deliveries take no more than before.

## What was rejected
- Announcing the commit at once only shortens the window.
- A seal could keep every outcome that it holds, if the written-off can't commit alone. But if each side writes the other off, an owner's uncommitted cancel would contradict the majority.
- Waiting until the mirrors have stored `committed_upto` fails while the sequencer is down, since only it can raise that number.
