# 4057. A restart loaded robots for a chute that had long been dead

## Who found it
The tester of the core.

## How it showed
A station that had withheld a dead chute's parcels for a minute was restarted. Two of three robots were at once loaded for that chute.

## Cause
Silent and full chutes are known only in memory, and a station offered its parcels before it had asked any chute.

## Fix
For 30 s after a restart, a parcel is held back until its chute has answered once (`induct/loading/first_answers.py`). By then the usual probes have found every silence again.

## Test
`tests/induct/test_first_answers.py`.

## Cost
After a restart, the first parcel for each chute waits for one round trip on the wire.

## What else was weighed
Storing the silences would not cover a lost disk, or a chute that died while the station was down.
