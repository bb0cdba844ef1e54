# 121. A move of hosts made witnesses of former mirrors with new disks

## How it showed
A site grew from five hosts to ten while one station was off, and two of the first stations later got new disks, one at a time. The site was then stopped, and a plan moved the five newer stations to one host.
One station came back from a backup, with the newest plan file, ahead of the newer ones. It answered 404 for a saved task, and stopped when they came back.

## Cause
Bug 2's rule counted an empty member as a witness if the plan puts the ledger on it. The new plan did so again, but the ledger had not moved back yet. Those disks had caught up long ago, so the failure bound did not count them.

## Fix
The plan says since which version its induct stations and their hosts have been the same (`hosts_since`), and a ballot shows under which version it was formed.
An empty member is no witness of a generation from before that version. So that this costs a running site nothing, each ledger forms a new generation when the hosts change, even if it stays where it is.

## Test
`test_a_new_plan_that_puts_the_ledger_back_on_former_mirrors_does_not_make_them_witnesses` in `tests/ledger/test_witnesses.py`. Beside it, one dead station of six and one new disk still stop no other after a move.

## Cost
A new field in the plan, and one change of generation for each ledger when stations are added, removed or moved.
At the first start after such a plan was applied to a stopped site, a ledger with one dead and one empty member waits until the dead one is started or retired.

## What was tried and failed
Nothing. A plan that an earlier release signed has no such field, so the rule holds for changes of hosts that this release signs.

## Attempt to break it
The random histories of bug 73's entry moved hosts too, and found nothing.
