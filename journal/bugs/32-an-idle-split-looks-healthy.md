# 32. An idle site whose wire is split says that nothing is wrong

## How it showed
90 s after the wire had been split three from three, `/readyz` was 200 at every station, and every submission got 503.

## Cause
A station suspects another only once it has asked it something, and an idle ledger asked nothing.

## Fix
The sequencer sends its mirrors the header every 5 s.

## Test
`test_an_idle_station_notices_that_it_can_save_nothing` in `tests/induct/test_quorum_read.py`. It fails without the fix. The test that counts an idle site's messages now counts the heartbeats too, as exactly.

## Cost
Ten datagrams in 5 s for a ledger of six, and no write to a disk. A split still goes unnoticed for up to 7 s. A dead mirror is now replaced on an idle site too.

## What was tried and failed
The first heartbeat called `recommit_header`. `OverdueTracker` tests the ledger with that, found it busy, and began its waits anew, so twelve tests got no outcome in time. The heartbeat now leaves no commit pending.

## Attempt to break it
A station that heard its mirrors and could not commit stayed ready: see [111](111-ready-though-nothing-commits.md). So does an idle one with a full disk: see [114](114-an-idle-full-disk-looks-ready.md).
