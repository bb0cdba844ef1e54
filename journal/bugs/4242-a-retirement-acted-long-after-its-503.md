# 4242. A retirement acted long after its 503

## How it showed
Two testers found it. The tester of the operator's tools stalled the other stations during a retirement, and the tester of the core stalled the asked station's disk (bug 4205). Half a minute after the 503 the stall ended, and a station that was serving again was retired for good.

## Cause
The grant was offered as plain news of a service state, which has no deadline. Bug 1342 had given one only to drains.

## Fix
A retirement uses the drains' offer, which lapses by each receiver's clock. The asked station reads those clocks during its pings, so the grant takes no longer than before.

## Test
`tests/induct/test_late_retirements.py`.

## Cost
One more exchange with each station. A station on 0.5.0 that has yet to begin its ledger takes no offer.
As with a drain, the grant still spreads late if every station that took it in time stalls before it has told anybody.
