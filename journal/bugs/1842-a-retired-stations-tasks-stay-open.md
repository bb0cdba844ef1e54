# 1842. A retired station's tasks stay open

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 100415029. A retired station's saved tasks got no outcome that a client could read, against promise 1.

## Cause
The site had grown from two hosts to three, and its only eject station was stopped for good. A ledger may not leave two hosts until the eject stations have the new plan.
But only a change of its members gave this ledger a new sequencer, so the retired station stayed in that office, and nobody ended its tasks.

The other stations saved nothing, which is the documented wait. But their health did not name the eject station, because a replica that was not in step took its place in the text.

## Fix
A ledger that may not move, and whose sequencer is no longer wanted, gets its leading replica as the sequencer (`Proposer._next_generation`). Its members stay the same, so every quorum does.
The health names the awaited eject stations whatever else is lacking.

## Test
`tests/site_plan/test_waits_for_eject_stations.py`, and the seed in `tests/fuzz/test_waits_of_the_ledger.py`.

## Cost
Such a ledger forms one more generation.
