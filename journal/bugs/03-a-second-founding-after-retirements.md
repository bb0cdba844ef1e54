# 03. After retirements, one empty disk founded a second ledger

## How it showed
Three stations of five were retired, and three new ones added. The first station then started on an empty disk while its only mirror was paused.
It founded its ledger again, a delivered task read 404, and its repeat was picked up a second time.

## Cause
A founding may do without one silent station if the ledger would have had five replicas. That count included the retired stations.

## Fix
`one_may_be_silent` needs five both with and without the retired stations.

## Test
`test_retired_stations_do_not_make_up_for_a_silent_one_at_a_founding` in `tests/ledger/test_witnesses.py`. `tests/ledger/random_changes.py` finds the bug again when the fix is taken out.
The checker's rule for a needless 503 has changed to match.

## Cost
Where retirements have left fewer than five of the stations that are as old as it, a station with an empty disk waits for every other in service.

## What was tried and failed
Counting only without the retired ones is not enough. A retirement that leaves two hosts *raises* the planned number of replicas, from three to five on hosts `aaabbc`, before the ledger has moved.

## Attempt to break it
`random_changes.py` was run with no pause after retirements and new disks. It found no second founding.
