# 143. A retirement takes effect after a later one was refused

## How it showed

A station granted a retirement, wrote it to its disk, and died before it told anybody. The station to be retired came back, and a third refused to retire it, with 409. When the first restarted, it was retired.

## Cause

A retirement is decided by one station and saved on one disk. A stamp's expiry bounds when it is decided, and not when the others learn of it.

## Fix

None. It is open. A client that made both requests reports the second as unknown, but a later command doesn't know of the first.

## Test

`test_a_retirement_that_was_refused_does_not_take_effect` in `tests/induct/test_late_copies_across_stations.py`, expected to fail.

## Cost

None.

## What was tried and failed

No mend was tried. The stations would have to agree on a refusal as well as on a grant.
