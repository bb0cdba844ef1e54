# 2303. After an unclear answer, the manual let a stand be filled out of order

## How it showed
On real processes, a station's mirrors paused for 4 s, and A's submission got 503. B then got 201, and was put on the stand. A was repeated, got 200, and was put behind B. Both read `delivered`, each in the other's chute.

## Cause
A had been saved first, in spite of the 503. The manual said only to put a parcel on once its task is saved, which is not the same as once that is known.

## Fix
The manual now has the filler repeat an unclear submission before making any other at that stand. The code is unchanged, so a filler who does otherwise still gets wrong outcomes, unless the vehicles report barcodes.

## Test
None, since only the procedure has changed.

## Cost
A stand is filled by one client at a time.

## What was tried and failed
A station could hold back a task that it has answered with 503. That was not built: it would have to end the tasks of clients that are only slow, and it still can't know of a 201 that was lost on its way.
