# 390. Four incarnations with unused permits make a lost parcel `unconfirmed`

This bug is [open](../../docs/known-issues.md).

## How it showed
It is what is left of [363](363-a-request-that-was-never-answered.md), and was seen in the code while that was mended. On the fake site a carrier waits at a chute that takes nothing.
The eject station restarts three times with its disk, and gets a permit each time. Then the carrier dies. The task ends `unconfirmed`, which is not false, but promise 1 asks for `carrier_lost`.

## Cause
A row lists four incarnations at most. Once it is full, permits are granted without being listed, so the row no longer shows who may have had one.

## Test
`test_unused_permits_of_four_incarnations_cast_no_doubt` in `tests/induct/test_overdue.py` is expected to fail.

## What was considered
No fix has been built.
- A longer list only moves the bound, and refusing permits at the bound would cost the parcel.
- The station's own list of its incarnations can't stand in for the row's. An old disk lacks the one that took the parcel, and `carrier_lost` would be false.
- A row could drop the incarnations that are accounted for. But incarnations are random numbers with no order, so a join would bring them back. That needs a new field in the row, and in the request.
- A counter in the row could clear the list once a request accounts for all of it, as `call_offs` clears the carrier. But any replica grants permits. One that is slow with a dead incarnation's request can raise the counter past a permit that the living one has got meanwhile.
  If that permit is used and its receipt lost, the task ends with a false `carrier_lost`, which is final and worse than this bug. To prevent it, the eject station would have to read the committed counter first and name it in its request, which is a new round of the protocol.
