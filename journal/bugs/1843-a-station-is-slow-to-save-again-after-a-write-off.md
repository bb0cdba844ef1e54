# 1843. A station is slow to save again after a write-off (open)

## How it showed
A campaign of the fuzzer at commit 163ac5b5 found it, in 413008. A station answers 503 from 24 s to 54 s, while its ledger stays on two replicas. The other ledgers regrow within 3 s. Seed 100412155 was first listed here, and is [bug 1780](1780-a-new-site-of-three-says-lost.md).

## Cause
A proposer offers a new generation until all who confirmed its proposal have joined it, and `Replica._consider_change` begins no move meanwhile. After a write-off every station confirms, but only the members can join. So the offer always lasts for the acceptor's whole patience.

That is usually a second or two. But it includes seven round trips, and this station had measured one of 3.8 s, just after its disk had been failing for 13 s. Why that round trip was so long was not traced.

## Fix
None yet. The seed passes if the offer is ended by hand after 2 s. A move should wait only for the members to join. That changes the timing of every move of a ledger, which needs a long campaign.

## Test
`tests/fuzz/test_open_seeds.py` is expected to fail.

## Cost
None, as nothing has changed.
