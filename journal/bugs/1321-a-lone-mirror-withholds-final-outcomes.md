# 1321. A mirror without a quorum withholds final outcomes

## How it showed
The tester of the promises killed one station of two. Its mirror told a cancellation to a read that named the attempt, but answered 503 to a plain read, to `skerry status` and to `skerry outcomes`.

## Cause
A final outcome needs no quorum. But a mirror's stream asked for one before it sent anything, so as to skip nothing.

## Fix
A mirror that finds too many others silent streams the final outcomes that it has, and never says that it has caught up. On a ledger of two or three, every commit needs it, so it sends them in their turn. On a larger one it may have missed some, so they come early and move no cursor.

A plain read still gets 503, whose `detail` now gives the outcome and its attempt. A 200 would say that this is the newest attempt. The mirror holds the same whether or not a newer one was saved behind the cut, so that could go back on an answer. On a site of two, that takes a write-off of the mirror. Asking the keepers about that, as a 404 does, was not tried.

## Test
`tests/induct/test_mirrors_without_a_quorum.py`, whose third test runs both histories.

## Cost
None while a read quorum answers.

## What was tried and failed
At first such a mirror answered at once. The tester of the answers found that the client then stayed with it, though sound mirrors had newer outcomes (bug 1545). So it now waits a second.
