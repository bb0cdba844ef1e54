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

## Attempt to break it

Two stations held a grant behind a cut. The cut healed, a third station refused with "is alive" at once, and the station was retired a moment later, although all six were running and connected when it was asked. Now the answers to the census say who is retired, and no refusal is given until every station has answered or 1.5 s have passed. A refusal names those that were silent, and says that an earlier request may yet take effect. The client's own refusal, for a station whose API answers, asks nobody and always says that. Tests: the last two in `tests/induct/test_late_copies_across_stations.py`. While a station is silent, "is alive" now takes 1.5 s.

A majority rule would not close what is left. If a grant took effect only once a majority held it, a station that hears a majority would know of it. But a retirement is refused exactly when too few stations answer, and a loss is accepted with no majority, on either side of a cut. To a station that refuses, a silent one that holds a grant looks the same as one that holds none. So in that case a refusal can't be final, and the choice is only between saying so in a 409 and answering 503. A majority rule could still narrow the case for "is alive". It needs a saved state between offer and grant, and was not built.

A station can learn of a write-off as a plain retirement from the answers to its questions. The write-off wins once it is heard, and no retirement turns into one. But meanwhile returned rows were dropped: bug 283, fixed.

## Later

[Entry 107](../107-permits-and-silent-grants.md) mended it.
