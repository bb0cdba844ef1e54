# 1168. Restarts while most stations are down

This part of [bug 1168](1168-hangs-that-the-journal-admits.md) is open.

## How it showed
A reader of the journal found it. With ten of sixteen induct stations down, a restarted chute unloads nothing and a restarted station loads nothing, though their ledger can commit.

## Cause
Ten of sixteen are a quorum for a drain. They may have saved one behind a cut, and the chute may have stored it and then gone back to an old disk. No running node can tell that from ten dead stations and a plain restart.
So the wait is what keeps promise 8.

## Test
`tests/induct/test_restarts_in_an_outage.py` has both histories. The first is marked as a known issue, and the second must go on passing.

## What was considered
Neither was built.
- Asking only the parcel's ledger would unload at the drained chute in the second history.
- A drain could stay pending until a commit quorum of every ledger has it, and then any one ledger could answer. But no drain would be done while three neighbours were down, which is far commoner than the loss of half a site.
