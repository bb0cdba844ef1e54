# 1131. A false gap and a delivery told twice

## How it showed

Both were admitted in [entry 281](../281-mirrors-stream.md). A restarted reader got `Gap` though it had missed nothing, and a delivery came twice if its carrier's report and its chute's receipt first met in a recovery.

## Cause

[Bug 1110](1110-a-new-reader-stores-no-cursor.md) has the first. In the second, the receipt's time outranks the report's cursor, and no replica then knows that the row had been numbered as a delivery.

## Fix

The client's cursor keeps the digests of a ledger's last 32 deliveries that have no time, and leaves their repeats out. The HTTP stream still repeats the event, as its contract allows.

## Test

`test_a_delivery_with_no_time_that_is_numbered_again_is_left_out` in `tests/client/test_stopped_readers.py`. Its station is scripted: the power cut was not staged.

## Cost

14 characters of the cursor for each such delivery, and at most 448 for each station. An earlier release's client refuses such a cursor.

## What was tried and failed

A join that keeps both the greater cursor and the greater time was worked through and dropped. It could replace a time that a client had been shown.
