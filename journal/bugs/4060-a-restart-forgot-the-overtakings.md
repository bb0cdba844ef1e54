# 4060. A restart forgot how often a parcel had been overtaken

## Who found it
The tester of the core.

## How it showed
110 urgent parcels overtook one with no cutoff, since its station restarted after 40 and after 80. Promise 10 allows 64.

## Cause
The count was only in memory.

## Fix
A station that starts counts the later rows that have a pickup. If later rows have been pruned, the parcel counts as overtaken 64 times.

## Test
`test_a_stream_of_urgent_parcels_holds_no_parcel_up_for_ever` in `tests/induct/test_slack.py`, with a restart.

## Cost
A start reads the ledger's rows once for each waiting parcel.
