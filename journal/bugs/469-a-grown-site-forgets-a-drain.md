# 469. A site that had grown forgot a drain

## How it showed
A tester of the operator's tools drained a robot at a lone station, and grew the site to five while that station was down. The new four overruled the parked robot, and loaded it. An undoing that they had acknowledged was undone when the first station returned.

## Cause
A quorum of the present stations, four of five, shares none with the one of one that had saved the drain. The new stations had founded their ledgers without ever hearing that one. See [467](467-founded-again-after-a-change-of-hosts.md).

## Fix
Having a ledger now means having caught up with the site.

- An answer to a greeting counts towards a founding only if its sender has had all its drains and retirements echoed. Every station tells those to one that starts, and not only its neighbours.
- A founding does without a silent station only if three that answer were in that station's first plan, or have ledgers of their own (`is_covered`). Two of them may be on old disks.
- A station with no ledger has no vote on a drain.

Once three of the added stations have ledgers, the first station is needed no more than any other.

## Test
`test_added_stations_wait_for_the_only_one_that_knows_the_drains` in `tests/site_plan/test_earlier_places.py`, and the five after it. The tester's script was run again, without its demand that the new stations serve.

`test_a_station_that_is_added_as_one_of_five_founds_its_ledger_while_another_is_silent` required that a site of two which grows to five serves while one of the two is silent. That gives this bug if the other is on an old disk, which no station can tell.
It now has an added station silent, or one of a first four. The checker's rule for a needless 503 excuses the new wait, and no more.
`is_covered` also prevents [bug 3](03-a-second-founding-after-retirements.md), so `tests/ledger/test_planted_witnesses.py` now takes out both rules to plant that.

## Cost
Stations that are added to a site of up to three answer 503 while one of those is down, until it is back or written off. The ledgers of such a site stand still then anyway.
Where there are drains, a founding takes one more greeting, which is 50 ms. `HelloReply` has two more fields.

## What was tried and failed
Two ways were thought through, and not built. Requiring a quorum of every earlier plan for each drain would make a site's first station indispensable for ever.
Letting the added stations save tasks, and only holding their loadings back, needs another mark on the disk, and accepts parcels that nobody may fetch.
