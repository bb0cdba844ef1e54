# 4076. A station waited for chutes that had been removed

## How it showed
The tester of upkeep killed two of a station's keepers, restarted the station, and removed both chutes as the runbook said. The station went on waiting, and said "Start them".

## Cause
Only a station in office replaces its keepers, and it needed two of the three to take office.

## Fix
A station does without removed keepers if its own disk was intact at its start, the keepers that are left have all vouched, and every station in service has passed on its write-offs. Otherwise it says that they were removed, and what it lacks.

## Test
`test_a_start_does_without_removed_keepers_once_every_other_witness_has_answered` in `tests/ledger/test_keepers.py`.

## Cost
A write-off could now go unnoticed if only the removed keepers had stored it, and every station that made it has come back from a snapshot or has lost its disk, with the owner on a snapshot.
A station whose keepers were all removed still needs an operator.
