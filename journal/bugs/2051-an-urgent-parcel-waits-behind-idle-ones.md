# 2051. An urgent parcel waits behind ones that have hours to spare (open)

## How it shows
A site had one robot. Twelve parcels that were due in six hours had waited for 70 s when one came that was due in 100 s. It went last, and was 191 s late. Ten seconds after its cutoff, `skerry status` said that nothing was wrong.

## Cause
`induct/loading/ranking.py` ranks parcels by how long they have waited. A near cutoff counts as `urgency_max_s`, 60 s, of waiting at most, since the station's wall clock may be wrong. So it never passes a parcel that came over a minute earlier.

## Test
`tests/sim/test_who_is_served.py` tells that story, and is expected to fail. With a priority of 1 the same parcel is in time. No test covers what `skerry status` says.
