# 4015. A trace hid a correction

## How it showed
It was found by the tester of records. A task was corrected from `unconfirmed` to `delivered` and pruned while the archive was away. `skerry trace --live` still said `unconfirmed`.

## Cause
The trace dropped every tombstone whose attempt the archive had, whatever its outcome.

## Fix
A tombstone corrects an archived `unconfirmed`, and is shown beside any other outcome that it differs from.

## Test
`tests/archive/test_true_figures.py`, under this number.

## Cost
None. The archive's own row stays `unconfirmed`, and reports of the gap say that they are incomplete.
