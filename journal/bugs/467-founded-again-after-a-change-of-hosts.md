# 467. A station founded its ledger again after its site had got more hosts

## How it showed
A tester of the operator's tools stopped six stations on three computers, and gave each a computer of its own. One station and one of its two mirrors started on empty disks, and the other mirror was late.
The station served at once, and its saved tasks read 404 for good.

## Cause
A founding may do without one silent station if the ledger would have had five replicas. That was worked out from the present hosts, though the ledger was still on three.
[468](468-retired-with-the-only-copy.md) and [469](469-a-grown-site-forgets-a-drain.md) have the same cause: the evidence was reckoned by the present plan, while the data was where an earlier one had put it.

## Fix
The plan remembers how many stations it had named when three or more shared hosts were last changed (`inducts_regrouped`). Those stations spare nobody at a founding.
Other earlier hosts need no record, since on one or two hosts, or with a host each, a ledger is as large as the stations allow.
At first a plan that only added stations left no record either, which was [bug 524](524-founded-again-after-added-hosts.md).

## Test
`test_a_station_founds_no_second_ledger_after_its_site_has_got_more_hosts` in `tests/site_plan/test_earlier_places.py`, and the test before it. The tester's script was run again.
The checker's rule for a needless 503 has changed to match, and `tests/checker/test_undeliverable.py` holds it to that.

## Cost
A field in the plan. Such a station waits for every other if none that answers knows of its ledger, which within the failure bound means at its first start.
A change of hosts that an earlier release signed has left no record. It matters only until each ledger has moved.

## What was tried and failed
Nothing was built and undone. Using `hosts_since` would need no field, but nearly every site changes its hosts between `skerry init` and its first start, and would then wait for one dead station of six.
