# 575. A station on a new disk loaded a robot whose drain every station had saved

## How it showed
A tester of the operator's tools found it, on real processes. A robot was drained on its way to a station, whose disk was then replaced. With two stations and 15% of the datagrams lost, the robot was loaded in 3 rounds of 15.

## Cause
A station served as soon as it had its ledger back. The drains come by other messages, and a lost one is repeated only after a second. Only a station that founded its ledger waited for them ([469](469-a-grown-site-forgets-a-drain.md)).

## Fix
After every start, a station serves only once a commit quorum of its own ledger has said that it has echoed all their service states (`LocalReplicas.has_caught_up`). Until then it goes on greeting those that have not.
It needs that quorum for its new epoch anyway, so it starts with as many stations down as before. No message has changed.

## Test
`test_a_station_whose_disk_lacks_a_drain_does_not_load_that_robot` in `tests/runtime/test_held_loadings.py`, which was seen to fail without the fix. The test after it holds the number of stations that may be down. The tester's script passes.

## Cost
On a site that has had a drain or a retirement, a start can take one more greeting, which is 50 ms or half a second. On any site, a lost greeting can cost half a second, and a lost batch of service states costs a second.

## What was tried and failed
Waiting for the quorum that reads a drain was weighed, and not built. A station of 40 could then load nothing after a restart while half of the others were down.
So where a site has more stations than a ledger has replicas, the station is sure to learn only the drains that have spread to its mirrors. `/v1/robots` can still list too few while the station is `catching_up`.
