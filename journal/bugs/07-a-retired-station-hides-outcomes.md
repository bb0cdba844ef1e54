# 07. A retired station ends the stream without an outcome

## How it showed
A station lost both its cables and was retired, and its mirrors ended its task. Clients then reached it again, while its wire stayed cut. It listed the task as waiting and kept the stream's reader, who missed the outcome.

## Cause
As in [5](05-a-mirrors-list-omits-saved-tasks.md), neither the list nor the stream asked a quorum. And a stream with `follow=false` ended in the same way whether it had caught up or the station had stopped serving.

## Fix
"There are no more outcomes" is an answer, and needs a round of read repair, after which every outcome must have been published. A stream that follows asks again after 4 s without news, and ends at a 503, so that its client turns to a mirror.
One that does not follow is broken off at a 503. Final outcomes are still streamed at once.

## Test
In `tests/induct/test_quorum_read.py`: `test_its_end_waits_for_an_outcome_that_only_the_mirrors_know` and `test_it_still_tells_final_outcomes_but_not_that_they_are_all`. Both fail without the fix. `tests/runtime/test_outcome_stream.py` holds the breaking off.

## Cost
An idle stream costs a round of read repair every 4 s. With no news and no read quorum, or while the ledger is `lost`, the stream can't be opened.

## What was tried and failed
Nothing failed.

## Attempt to break it
The random clients of [28](28-answers-go-back.md) followed the stream at every station, through retirements. It never ended without an outcome that a client had been told.
