# 49. A retirement ends no task, or is always refused

## How it showed
After two runs of five neighbouring stations had been retired, `skerry retire` succeeded and the station's task stayed open. With 250 induct stations, it was refused though all the others ran.

## Cause
A station told its five neighbours on each side of the ring, retired or not, so retired ones cut the ring.
And the census asked each station about 16 ledgers with each of its 15 pings, and took the ledgers beyond those 240 for silent.

## Fix
The ring closes over retired stations. And each answer that brings news is followed at once by the next question, so the pings only repair losses.

## Test
The two of `tests/ledger/test_retirement_on_large_sites.py`, which were expected failures.

## Cost
None in format. The census sends the same questions sooner, with one outstanding for each station.

## What was tried and failed
Nothing. The station that is asked must still read all the answers within 1.5 s, and their number grows with the square of the stations. That was not timed with real processes.

## Attempt to break it
Runs of stations that were dead but not retired still cut the ring. That is bug 156, which is mended. The census was not timed with real processes.
