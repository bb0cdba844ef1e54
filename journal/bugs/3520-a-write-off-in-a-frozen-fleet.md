# 3520. Views differ for a moment after a write-off in a frozen fleet (open)

## How it showed
In fuzz seed 30371210, an operator writes off one of three stations after the fleet has been frozen for 27 s. For 76 ms the nodes disagree about a parcel of another station. Promise 3 allows a frozen fleet no such instant.

## Cause
The stations that are left go on in a new volume, and start afresh. Each takes its parcels out of the auction, and lists them again about 20 ms later. A station that has restarted puts its listing off until the thaw, but one that was already open does not.

## Fix
None. A station that starts afresh must not offer what its new ledger may lack, and no robot can be loaded in a freeze, so the moment costs nothing.

## Test
`tests/sim/test_a_write_off_in_a_frozen_fleet.py` is expected to fail.

## Cost
None, as nothing has changed.
