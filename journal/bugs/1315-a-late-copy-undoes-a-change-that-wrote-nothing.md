# 1315. A late copy undoes a change that wrote nothing

## How it showed

The tester of the promises found it. A redirect was given up, and a second one asked for the chute that the task still had. That got 200, but the first one's late copy had acted meanwhile, and the parcel went down the wrong chute.

## Cause

A late copy must not undo a later request. A change made earlier stamps stale when it wrote its row, and when it answered. One that had nothing to write left them good while it waited for its read quorum.

## Fix

A redirect or a priority marks its barcode at the moment at which it takes effect, whether or not it writes.

The same tester read that the repeat of a redirect could get 409 while its first try was still proposed, and so might yet take effect. The repeat now waits for that proposal as the first try did.

## Test

`tests/induct/test_changes_that_write_nothing.py`.

## Cost

None: its answer marked the barcode a moment later anyway.

## What was tried and failed

Nothing.
