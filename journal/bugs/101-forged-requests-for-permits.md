# 101. Forged requests for permits block true ones, and clients

## How it showed
On the fake site, one `UnloadRequest` in the eject station's name with the number 2^62 left a task `picked_up` for 900 s, with a sound carrier at a running chute. And 520 requests at once made a submission answer 503.

## Cause
A row keeps only the highest number of each incarnation, and a permit waited until the row listed its own number. The row and the incarnation both outlast a change of key. Waiting requests of nodes and of clients shared one bound.

## Fix
If the row lists a higher number, the permit is granted once a read quorum knows of no void, as when the row's list is full. A node's request is kept only while the table is under half full.

## Test
Two tests in `tests/net/test_stolen_keys.py`, both seen to fail without the fix.

## Cost
With 256 requests waiting, an eject station has to ask again.

## What was tried and failed
Nothing.

## Attempt to break it
The fix was only read, and no way round it was seen.

## On real processes
One eject station's key sent 13,800 requests for permits in 10 s, half with numbers over 2^62. No submission got 503, and after its key was changed the parcel was delivered.
