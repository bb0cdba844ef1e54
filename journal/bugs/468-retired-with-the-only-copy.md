# 468. A plain retirement was granted for a station that held the only copy of its ledger

## How it showed
A tester of the operator's tools grew a site from one station to five. The first went down before the others had started, and `skerry retire` of it exited with 0. Its tasks never got an outcome, and read 404 after its removal.

## Cause
A ledger that nobody knew of was taken to be where the present plan puts it. So four stations that had never held it passed for a commit quorum. See [467](467-founded-again-after-a-change-of-hosts.md).

## Fix
Such a ledger also has to have a commit quorum where it was first put, among the stations that are as old as its owner. If that owner has had other, shared hosts, it may be on any silent station.
This holds for owners in service. For a retired one the question was settled when it was retired.

## Test
`test_a_station_is_not_retired_while_it_may_hold_the_only_copy_of_its_ledger` and `test_nor_is_the_silent_one_retired_meanwhile` in `tests/site_plan/test_earlier_places.py`. The tester's script was run again.

## Cost
One of a site's first three stations or fewer that has never run needs `--accept-loss`, even if the plan grew before the site's first start. Nothing tells the two apart.

## What was tried and failed
Nothing failed.
