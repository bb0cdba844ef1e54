# 4010. A new scan was taken for a repeat

## How it showed
The tester of a whole shift submitted a delivered tote again, for the same chute and with a new `scanned_at`. That got 200 with the old task, so the tote had none.

## Cause
A row did not keep `scanned_at`, so the comparison with a repeat left it out.

## Fix
A row's salt ends in a digest of `scanned_at` (`ledger/salts.py`). Once the parcel has left or its task has ended, another time gets 409.
While the task waits, another scan is of the same parcel, and gets 200. A 409 there would make a client save a second attempt for one parcel.

## Test
`tests/induct/test_new_scans.py`.

## Cost
Four bytes in a row. Tasks that 0.5.0 has saved have no digest, and answer as before until they are pruned.

## What was rejected
A new field of the terms would have worked only from level 2 on, and would have changed the digests by which two releases compare their rows.
