# 182. A retired station's tasks get no outcome while its first mirror is dead

## How it showed
On fake sites of 6 and 7, a station and its first mirror died, and the station was retired. Its task was still waiting a minute later, though four replicas ran.
If that mirror died after it had taken over, a lost parcel got no outcome. So it was on a site of 14, where the four stations before them died too.

## Cause
A ledger changed its generation only for other replicas. With no station to take the dead mirror's place, that stayed first, and so the sequencer.
And only a sequencer sends heartbeats, so the second mirror noticed its death only by way of another ledger.

## Fix
A ledger also changes its generation if another of its replicas ought to be first. The mirrors of a retired station poll the first replica that is not silent every 5 s.

## Test
`test_a_retired_station_s_tasks_end_though_its_first_mirror_is_dead_too` and `test_and_though_that_mirror_dies_after_it_has_taken_over` in `tests/ledger/test_retirement_on_large_sites.py`. Each half of the fix has a case that was seen to fail without it.

## Cost
Two datagrams every 5 s for each mirror of a retired station. The outcomes come `replace_after_s` later than with a living first mirror.

## What was tried and failed
Nothing.
