# 130. A flood of false pieces held up a plan

## How it showed
With some 80 false datagrams for each true piece, the download of a plan of 56 kB started again and again. So a stranger could put off a revocation.

## Cause
The Merkle root of [bug 37](37-false-pieces-block-a-plan.md) was not signed. Nothing told a true download from a false one before its end, so both competed for one room.

## Fix
A plan or ballot begins with a seal: the operator's signature over its version, its Merkle root and a hash of the whole (`site_plan/seal.py`). The seal is piece 0.
A download with a true seal needs no offer, and gives way only to true ones of a version as high. All others get the room that is left over.

## Test
`tests/site_plan/test_false_pieces.py`: a stranger overfills the room before every piece of a plan, by radio and by dock, and of a ballot. Those three fail if no seal is heeded.

## Cost
Plans have format 2, which an earlier release can't read. Format 1 is still read and spread. A plan is 56 bytes and one piece longer. A false seal that names this site costs its hearer one check of a signature.

## What was tried and failed
Nothing was built and dropped. A seal around a plan of format 1 could be stripped off on its way, so the seal is the plan's only signature.

## What is still open
What an earlier release signed has no seal, and no node has the key to make one. A flood still holds up the download of such a plan, and of such a ballot by a station that has lost its disk. The old test shows that.

## Attempt to break it
A site of real processes was sent thousands of malformed, false and replayed plan messages by radio, dock and wire. A revocation reached every node within 3 s meanwhile. A site that 17072dd had made and run opened with its tasks, and took new plans. Nothing was found in the seal.

## An attempt at what is still open
Two other rules for whose room is taken were tried in a scratch model of the flood, on a plan of 59 pieces. The table gives the true pieces that were sent until it had arrived, in one run of 900 at most.

| false pieces for each true one, in how many downloads | 100 in 1 | 100 in 1,000 | 300 in 300 | 1,000 in 1,000 |
| --- | --- | --- | --- | --- |
| the one that has waited longest, as shipped | never | 59 | never | never |
| the largest | 59 | never | never | never |
| one at random | 181 | 397 | never | never |

Either would pass the test and leave the bug, so neither was kept. No rule can do much better. Without a seal, a stranger can send N false downloads of the true one's size and pace, which differ from it in nothing that a node can check before their ends.
The room holds about 70 of them, so the true one is kept with a chance of 70 in N at best, and the stranger chooses N. Only a signature on the pieces helps, and that needs the operator's key: `skerry keys rotate`.

## Since version 0.3.0
It is withdrawn, together with the protocols of that release: see [135](../135-one-migration.md).
