# 512. A busy station's stream fell behind, and then skipped outcomes

## How it showed
A tester followed the stream of a lone station with `retention_s = 30`, while 16 clients submitted and cancelled. It lagged by 35 s, and 2,356 of 9,086 outcomes never came, against C20.

## Cause
The server's thread of [225](225-a-slow-disk-stalls-a-node.md) made each part of an answer wait some turns of the station's event loop, and each event was a part. One turn may commit many outcomes.
Once the lag passed the retention time, rows were pruned ahead of the cursor.

## Fix
A batch of up to 50 events is one part. The tester's case then missed none of 10,048 outcomes, and lagged by 0.3 s at the most.

## Test
`test_a_batch_leaves_as_one_part_and_the_next_begins_after_it` in `tests/runtime/test_outcome_stream.py`, which was seen to fail without the fix.

## Cost
A stream that is not read holds a batch's text, and not one event's.

## What was tried and failed
Nothing.

## Why the follower was not told
A cursor that the ledger no longer has gets all that is retained, with no error. That is also the cursor of every client of a station that has been quiet for an hour, who has missed nothing.
To tell the two apart the ledger would have to keep the highest cursor that it has pruned, in its replicated header, and the stream would need a new event. Neither was built.
So a follower that is more than `retention_s` behind, whether it was away or reads too slowly, misses outcomes without a word. That is [563](563-pruned-outcomes-are-skipped-without-a-word.md).
