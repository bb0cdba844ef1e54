# 143. A retirement takes effect after a later one was refused

## How it showed

A station granted a retirement, wrote it to its disk, and died before it told anybody. The station to be retired came back, and a third refused to retire it, with 409. When the first restarted, it was retired. A cut in place of the death did the same.

## Cause

The grant was saved on one disk first. A stamp's expiry bounds when it is decided, and not when the others learn of it.

## Fix

The station sends the grant to every station that has answered it, while the request lasts, and learns of it only from their replies.

What is left is a grant all of whose holders are dead, or cut off from the station that refuses. A retirement has to be refused while too few stations answer, and those that are silent may have granted an earlier one. So that can't be ruled out unless such a refusal becomes a 503.

## Test

`test_a_retirement_that_was_refused_does_not_take_effect` in `tests/induct/test_late_copies_across_stations.py`, with a death and with a cut. The test after it shows what is left, and is expected to fail.

## Cost

One more round trip on the wire.

## What was tried and failed

Nothing failed. Agreement on each request by a majority of the site was not tried. It would narrow what is left to refusals by a station that hears no majority.
