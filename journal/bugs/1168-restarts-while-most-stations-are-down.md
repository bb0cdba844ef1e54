# 1168. Restarts while most stations are down

This part of [bug 1168](1168-hangs-that-the-journal-admits.md) is open.

## How it showed
A reader of the journal found it. With ten of sixteen induct stations down, a restarted chute unloads nothing and a restarted station loads nothing, though their ledger can commit.

## Cause
Ten of sixteen are a quorum for a drain. They may have saved one behind a cut, and the chute may have stored it and then gone back to an old disk. No running node can tell that from ten dead stations and a plain restart.
So the wait is what keeps promise 8.

## Test
`tests/induct/test_restarts_in_an_outage.py` has both histories. The first is marked as a known issue, and the second must go on passing.

## What was tried and failed
A read was made to end once a commit quorum of any one ledger had answered. To keep such reads true, a drain then needed five of the six replicas of every ledger. That was built, and undone.
The marked test passed. But on a site of sixteen, drains of robots and of chutes got these answers:

| neighbours down | today | with that design |
| --- | --- | --- |
| 1 | 200 | 200 |
| 2 | 200 | 503 |
| 6 | 200 | 503 |

Every read has to meet every drain's quorum, so any smaller read takes a larger write. Two dead stations are far commoner than the loss of half a site, and the manual of 0.3.0 says that just over half are enough for a drain.
Shrinking only the read would unload at the drained chute in the second history. It would also end that release's promise that a station which starts loads no drained robot.
