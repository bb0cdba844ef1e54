# 524. A station founded its ledger again after hosts had only been added

## How it showed
A tester attacked the fix of [467](467-founded-again-after-a-change-of-hosts.md). Five stations on one computer got two more on a computer each, and later another two.
One station and one of its two mirrors then started on empty disks, and the other mirror was late. The station served at once, and its saved tasks read 404 for good.

## Cause
A founding sizes the ledger by the stations that are as old as its owner: five on one host, so five replicas. But the third host had made it smaller, three replicas. The plan kept no record of that, since no station had moved.
The check of [468](468-retired-with-the-only-copy.md) had the same gap: as far as that ledger went, it granted the retirement of its last holder.

## Fix
The exception is gone. `inducts_regrouped` records any change to the induct stations of a plan that has three or more shared hosts. [Bug 544](544-an-added-station-waits-for-a-dead-one.md) has narrowed that since.

## Test
`test_a_station_founds_no_second_ledger_after_hosts_have_only_been_added` in `tests/site_plan/test_earlier_places.py`, and the test after it. Both fail without the fix.
One case of that file's first test required that adding stations leaves no record, and now requires the record. The checker's `_may_alone_know` had the same exception, and has lost it too.

## Cost
After such an addition, an earlier station that has no ledger, and finds none, waits for every other. Within the failure bound that is only at its first start.
An addition that was signed before this fix has left no record. It matters only until each ledger has moved.

## What was tried and failed
Nothing failed.
