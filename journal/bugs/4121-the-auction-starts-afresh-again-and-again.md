# 4121. The auction starts afresh again and again

## How it showed
The tester of limits redirected one waiting parcel 8,200 times. The station ran out of epochs and had the fleet start its auction afresh, as it should. With a robot at its dock, it then did so again every few seconds.

## Cause
The radio refuses a frame from beyond the end of logical time, but the dock link merged such a sync's records. So a robot that had yet to start afresh gave the old epoch back to a station that just had.

## Fix
A dock sync from beyond the end of time is refused. For 30 s after a node has started afresh, so is one from the last 30 s of time.

## Test
`tests/auction/test_the_last_epochs.py`, with five delays of the dock link.

## Cost
None.

## What was tried and failed
The first rule alone passed the marked test, whose link had no delay. With a delay of 20 ms, the two ends kept handing the last instant of time back to each other.
