# 1843. A station is slow to save again after a write-off

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 413008. A station answers 503 from 24 s to 54 s, while its ledger stays on two replicas. The other ledgers regrow within 3 s. Seed 100412155 was first listed here, and is [bug 1780](1780-a-new-site-of-three-says-lost.md).

## Cause
A proposer offers a new generation until all who confirmed its proposal have joined it, and `Replica._consider_change` begins no move meanwhile. After a write-off every station confirms, but only the members can join. So the offer always lasts for the acceptor's whole patience.

That is usually a second or two. But it includes seven round trips, and this station had measured one of 3.8 s, just after its disk had been failing for 13 s. Why that round trip was so long was not traced.

## Fix
A move waits only until the members have joined (`Replica._awaits_members`).

## Test
The seed in `tests/fuzz/test_open_seeds.py`. It failed just before this change, and passed with it.

## Cost
None.
