# 01. A mirror on a new disk stayed empty, and counted as in step

## How it showed
The disks of a site of two were replaced one at a time, on a wire that lost one datagram in ten. After a few tries the mirror held no copy of its
neighbour's ledger, while `protection` was `full`. The next replacement lost the ledger: a delivered task read 404, and its repeat was picked up again.

## Cause
A station that starts is told once which ledgers it holds. If that message was lost and the `HelloReply` behind it was not, it never asked again.
The others still had its earlier incarnation in `Replication.joined`, and an idle ledger sends nothing that would show the difference.

## Fix
A greeting takes its sender out of `joined` (`Replication.doubt`). It is then sent the header, with the usual repeats, until it acknowledges in this generation.
That tells it of the ledger, and until then `protection` is `degraded`. This is the first row of [the rule of witnesses](../3101-the-ledger-in-full.md#witnesses).

## Test
`test_a_mirror_that_has_greeted_is_not_in_step_until_it_holds_the_ledger` in `tests/ledger/test_witnesses.py`, on two stations and on six.
`tests/ledger/random_changes.py` finds the bug again when the fix is taken out (`test_planted_witnesses.py`).

## Cost
One more round trip for each greeting and ledger. A new plan makes every station greet, so `protection` is `degraded` for that round trip.

## What was tried and failed
Nothing.

## Attempt to break it
Every greeting of a new disk was lost. The station then stays `catching_up`, so that did not break it.
A new disk did count as in step while it lacked the retirements, which is [bug 73](73-a-new-disk-lacks-the-retirements.md). [Bug 122](122-a-retirement-on-one-disk.md) was found beside it. Both are fixed.
