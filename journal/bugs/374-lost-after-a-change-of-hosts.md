# 374. Every station said `lost` after a change of hosts, though nothing was lost

## How it showed
A tester found it on real processes, after the second fix of [bug 262](262-nobody-is-left-to-vouch-for-old-disks.md). A station had been written off, and the site served.
It was stopped, an induct station got another address, and it was started. New tasks then got 503 until an operator accepted a loss.

## Cause
`Proposer._added_since` read from a generation's ballot how many write-offs it knew of, and took a lower number for disks from before them.
But the write-off of a station that is no member forms no generation: the second of two on one computer, one that never ran, or one that was retired first. And an earlier release's ballots hold no such number.

## Fix
A replica notes on its disk how many write-offs it knows of whenever it works in a generation, and says so in its promise. One disk that has worked since all the write-offs is not from before them.
A disk of an earlier release has no note. It gets one at its first start, with the write-offs that are on it, before the station can hear of others. So a restored one is still found out.

## Test
`test_nor_is_one_that_has_served_since_...` and `test_on_disks_of_an_earlier_release_...` in `tests/ledger/test_changed_sites.py`. The tester's four stories fail without the fix.

## Cost
A new field in the replica's metadata and in its promise. Each write-off costs each replica one write, and so does the first start after an upgrade.

## What is left
The cost that bug 262 began with: stations that are written off while all of a ledger's members have restarted and not yet recovered, on a site that has outgrown its generation.
