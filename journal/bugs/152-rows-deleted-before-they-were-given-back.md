# 152. Written-off stations deleted their rows before they gave them back

## How it showed
A cut healed just as a near station started on a new disk, and the news of the retirements was lost for half a second. A task that had been saved behind the cut read 404 for good.

## Cause
That station did not know yet that the far ones were retired, so it told them of the new generation. A replica that a generation leaves out deletes its rows.

## Fix
A ledger leaves its owner only by a retirement. So a replica keeps its rows if the generation lacks the owner too, unless it knows of that retirement.

## Test
`test_stations_that_hear_of_the_new_generation_before_their_retirement_keep_their_rows` in `tests/ledger/test_salvage.py`.

## Cost
A former mirror that hears the two pieces of news in that order keeps its copy on its disk until it hears of another generation.

## What was tried and failed
Nothing. The ledger of an owner that is in service is still deleted in that case. It lacks no task, but a task of its may stay `unconfirmed`.

## Attempt to break it
Run on a fake site of eight, in 12 stories: a mirror was cut off and replaced, tasks ended and were pruned, the owner was retired, and the mirror heard of the new generation before the retirement. In each it kept its rows, and the ledger moved back to it, in some after a restart. No old row or pruned task came back, and no ledger was marked as damaged.
