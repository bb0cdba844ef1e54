# 430. After one slow permit, an eject station withdrew no request to that ledger

## How it showed
A tester found it on real processes. A mirror's disk was slow for one parcel, and recovered. Later that ledger could not commit while the next carrier waited at the chute, and carrier and eject station lost power together.
The task ended `unconfirmed`, where promise 1 asks for `carrier_lost`.

## Cause
The fix of [363](363-a-request-that-was-never-answered.md) withdrew no request to a ledger whose last permit had come late, however long ago that was, and however long the request stood.

## Fix
The station remembers nothing about ledgers. Each visit's first request is withdrawn after 1.6 s, and a later one after twice the time that the last answer took.

## Test
`test_a_late_permit_for_an_earlier_parcel_leaves_no_later_request_standing` in `tests/induct/test_overdue.py`. It fails without the fix, and the tester's script passes.

## Cost
A ledger whose permits always take over 1.6 s needs two commits for every unloading, and not only for the first.

## What was tried and failed
Nothing failed. The window that 363 can't close is still there.
