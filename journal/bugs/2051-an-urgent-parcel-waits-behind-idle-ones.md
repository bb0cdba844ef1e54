# 2051. An urgent parcel waited behind ones that had hours to spare

## How it showed
A site had one robot. Twelve parcels that were due in six hours had waited for 70 s when one came that was due in 100 s. It went last, and was 191 s late. Ten seconds after its cutoff, `skerry status` said that nothing was wrong.

## Cause
`induct/loading/ranking.py` ranked parcels by how long they had waited. A near cutoff counted as 60 s of waiting at most, since the station's wall clock may be wrong. So it never passed a parcel that had come over a minute earlier. The drive did not count at all.

## Fix
An urgent parcel goes before all others of its priority, and the stations say which parcels are at risk. [2600](../2600-order-by-slack.md) has the design, its cost and what lost.

## Test
`tests/sim/test_who_is_served.py` tells the story. `tests/induct/test_slack.py` has each rule, and `tests/runtime/test_cutoffs.py` has a real client and `skerry status`. The checker's promise 10 was broken 95 and 94 times in two runs of cutoffs.toml before the fix.
