# 265. The mark of a loss went with the one station that had it

## How it showed
In a random story, five replicas were written off, and the sixth came back with an old disk just after it had gone on alone. A saved task read 404, nobody said `lost`, and the ledger took nothing back.
The same happened if a station died just after it had begun a ledger again.

## Cause
The mark is in the header of the generation that leaves the written-off out. Others had heard of that generation, but had not installed it. They judged the next one by its members, of which none was written off.

## Fix
If stations are written off and nobody has installed the latest generation, the ledger is marked again where that generation may have been such a one: it has a group of one or two, or nobody has any state and the owner is no member.

## Test
`test_a_ledger_knows_of_its_loss_though_the_only_station_that_had_marked_it_fails` in `tests/ledger/test_salvage.py`. Both cases fail without the fix.

## Cost
A ledger of two replicas, on a site that has ever written a station off, says `lost` if one loses its disk in the instant in which it has formed a generation.

## What was tried and failed
Nothing.

## Attempt to break it
In over 200 random stories on 3 to 9 stations, any number were written off, dead or behind a cut, while the rest restarted and one lost its disk. No saved task read 404, and no station that had kept its disk said `lost` after a write-off that its ledger could bear.
