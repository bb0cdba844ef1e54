# 427. An old belt file revived a loading whose call-off was committed

## How it showed
A tester found it on real processes. A loading was called off, and its robot was drained or stopped. The station then restarted on a copy of `state/` from the 3 s in which the loading was held.
The drained robot came back and picked. With the stopped one, the task ended `unconfirmed` on the belt while another robot was idle.

## Cause
At its start a station dropped such a loading only if the ledger named a later carrier. If it named none, the station wrote the first robot down again.

## Fix
It also drops it if an intact ledger has a call-off and no carrier. A `Go` waits for the commit of its carrier, so none can have been sent.

A station with no mirror can't tell which of its two files is the old one. There the loading stays with its robot, as in [380](380-a-drained-robot-comes-back-for-an-ordered-loading.md).

## Test
`test_an_old_belt_file_revives_no_loading_whose_call_off_is_committed` in `tests/runtime/test_held_loadings.py`. It fails without the fix, and the tester's script passes.

## Cost
None.

## What was tried and failed
Nothing failed.
