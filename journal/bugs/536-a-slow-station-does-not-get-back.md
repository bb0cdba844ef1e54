# 536. A station with a slow disk doesn't get back after a restart

This bug is [open](../../docs/known-issues.md). It is older than the fix of [475](475-one-bad-link-stops-every-ledger.md).

## How it showed
A tester found it on real processes: six stations with about a task a second at each, and one whose syncs took 0.2 s longer. That station served as long as nobody restarted.
After its own restart it saved nothing until the run ended, in runs of 55, 105 and 170 s, and was ready 25 s after the load stopped. After a sound station's restart it saved nothing for 165 s.
On an idle site it was back in 35 to 50 s, and with 0.1 s a sync within 17 s. The sound stations saved everything, and no answer was wrong.

## Cause
This was traced in virtual time. A commit is two syncs, of the database and of its count file, so it takes 0.4 s, and the station does nothing else meanwhile ([225](225-a-slow-disk-stalls-a-node.md)).

- When another station restarts, the slow one misses the round's wait for stragglers, 0.25 s. So it is left out of all six ledgers, its own among them.
- It asks to be let into all six at once. Each promise is a commit of its own, so six take 2.4 s, and a proposer waits 0.75 s for an outsider.
- Most generations are therefore formed without it. Each costs it further commits, and it asks again. Its own ledger has no precedence, and let it in after 31 s.

About a minute after the restart it stopped saving again. It was still outside two ledgers, no more generations were formed, and its input queued up. The tester saw much the same end. That part was not traced.

## Test
`tests/ledger/test_slow_replica.py` is expected to fail, for the station's own restart and for another's. Its station does nothing while it commits. It has none of a real disk's probes or checkpoints, and does better than the real one: it saves its first task after 15 to 45 s.

## What was tried and failed
Longer fixed waits were tried only in virtual time: 0.9 s for a straggler, 0.95 s for an outsider and 2 s for its rows. After its own restart the station still saved nothing for 15 s, and after another's for 45 s.

## What is left to try
- Let the promises and installs of all a station's ledgers share one commit, as rows do. Bug 225's entry says what that changed in a recovery's order of messages.
- Let an outsider ask for one ledger at a time, its own first.
- Let the wait for an outsider grow with each failure, as an acceptor's patience does. The ledger stands still meanwhile, so this trades against 475.
