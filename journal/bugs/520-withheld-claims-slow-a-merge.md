# 520. Withheld claims slowed some merges by a second

## How it showed
A tester who attacked the second fix of [210](210-a-suspended-node-revives-a-claim.md) ran 3,000 merges of 3 to 10 islands in the auction's test rig. In 24 a task was disputed for over a second, against 6 in an earlier release. No promise broke.

## Cause
A node that hears nobody with its former time waits for an equal digest. What it withheld could prevent just that, in three ways.

- It withheld withdrawals too, also its own, which no other node had yet.
- A relay that held the claims of two sides equalled neither.
- Two jumps in a row are rounded otherwise than one, so its copy of a claim could be greater than its neighbours'.

## Fix
A withdrawal names nobody, and needs no proof. A node's summaries ask for its neighbours' copies of eight unproven claims at a time. A copy that has not lapsed takes the claim's place, even if it is less, and is passed on.

| the same 3,000 merges | over 1 s | worst |
| --- | --- | --- |
| before | 24 | 1.78 s |
| after | 15 | 1.36 s |
| after, but with nothing ever withheld | 16 | 1.30 s |

So withholding no longer shows in the tail, and the fix of 210 stays. In the slow merges that were read, a clock had not yet crossed a link that loses 30% of its frames. Why the earlier release had only 6 was not found out.

## Test
The three tests in `tests/auction/test_leases.py` that name this bug, each seen to fail without the fix.

## Cost
For up to a second after a jump, an answer to such a node's summary has about one more frame. No large site was measured.

## What was tried and failed
Taking neighbours' copies without asking for them left the relay's case, and one merge took 2.0 s.
