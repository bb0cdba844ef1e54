# 1664. A stopped site lost its last capable robot with no objection

## How it showed
The tester of the operator's tools stopped a site while a special parcel waited, and took the capability from its only robot. `--accept site-stopped` was enough.

## Cause
One flag overrules one objection. The review took tasks that it could not read for none.

## Fix
On a stopped site, the loss of a set of capabilities always needs `--accept no-robot`. A site that only looks new counts as stopped, unless `--accept never-started` is given.

## Test
`test_nor_is_a_capability_taken_from_a_stopped_site_unasked`.

## Cost
That flag is needed even if no parcel waits.
