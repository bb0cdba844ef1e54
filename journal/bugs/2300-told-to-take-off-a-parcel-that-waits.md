# 2300. A stopped stand had a person take off a parcel that was waiting

## How it showed
On real processes, B was cancelled, taken off a blind stand, submitted with a higher attempt and put at the back, as the runbook says. When the cancelled task's turn came, `skerry status` said to take B off. The person did so, and named the right head. B then read `delivered` in the person's hands, and the two parcels behind it went down wrong chutes.

## Cause
The stop named the barcodes of tasks that had ended, though a barcode can also have a task that waits. The advice for a wrong head had a like fault: it said which parcel to put first, and so left the misplaced one second.

## Fix
The stop leaves out each barcode that waits. The advice also says behind which parcel the one that was seen belongs.

## Test
Two stories in `tests/induct/test_blind_stand.py`. In the first, the person takes off just what the stop names.

## Cost
None.

## What was tried and failed
The fuzzer could not find it, since its person looks up each task by its attempt, which no label on a real parcel shows.
