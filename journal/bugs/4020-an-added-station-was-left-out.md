# 4020. An added station was left out in silence

## How it showed
It was found by the tester of records. With an `endpoints.json` from before a station was added, `skerry prioritise --destination` and `Client.at_risk` passed over its parcels, and named no station as unanswered.

## Cause
Both went by the file alone.

## Fix
Both ask the stations which ledgers they hold (`Transport.all_inducts`), as a search does. A ledger with no address is read at a mirror, and one that can't be read or changed is named.

## Test
`tests/client/test_unknown_writes.py`, under this number.

## Cost
One more request to each station for each such call.
