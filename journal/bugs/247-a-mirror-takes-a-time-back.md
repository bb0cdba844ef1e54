# 247. A mirror takes the time of a delivery or a pickup back

## How it showed

A station told a delivered task with its `ended_at`, and a mirror that was cut off then told the same task with null. The same happened to `picked_up_at`. And a delivery that its carrier had reported first kept a null `ended_at`, although the receipt arrived later.

## Cause

A delivery was told with no quorum, as something that nothing follows. But it can be committed before its times are. A replica that knew of the delivery ignored the receipt.

## Fix

A delivery is final only once it has both times. Until then it is read like an open task. A receipt fills in a missing time.

## Test

`test_a_delivery_that_its_carrier_reported_gets_its_time_from_the_receipt` in `tests/induct/test_quorum_read.py`, and the two after it.

## Cost

A replica with no read quorum answers 503 for a delivery that lacks a time. The stream does not repeat an outcome when its time is filled in.

## What was tried and failed

Nothing.

## Attempt to break it
Real sites were upgraded with delivered tasks, and their times stood. One that a lagging mirror has from the earlier release can move: bug 287.

## Since then
A null time is no longer filled in, and this fix and its tests have been replaced: see [273](273-a-delivery-gets-its-time-later.md).
