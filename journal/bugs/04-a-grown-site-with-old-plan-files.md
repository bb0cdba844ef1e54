# 04. A grown site's first stations came back with old plan files

## How it showed
A site grew from one or two hosts. Its first stations were restored with their old plan files, and started ahead of the others. Saved tasks read 404, and a repeat was picked up again.
The wrong answers went on after the newer plan had come. After nine restarts the restored ledger outranked the true one. An empty disk was enough if one eject station had the old plan too,
and eject stations beyond the 32nd were never asked.

## Cause
Such a station asked the eject stations for a newer plan, but took 5 s of silence for a no, and for a founding any one answer. Nothing made sure that they knew of the growth.
A plan that came later was adopted in place, with the ledger taken as recovered. Ballots were only counted up, so restarts could raise an old ledger above the true one.

## Fix
- On one or two hosts, a start waits for more than half of all the plan's eject stations, with no time-out (`PlanWitnesses`).
- A ledger leaves such hosts only once half of each earlier plan's eject stations have been heard under the new plan. The plan has a new field for that, `earlier_eject_counts`.
  The stations hold to this, and not `plan apply`, so it also covers a plan that was applied to a stopped site.
- Where the eject stations are gone for good, an operator removes them from the plan, or says which version is the newest: `POST /v1/station/confirm-plan?version=N`.
- Growth from one or two hosts restarts the induct stations, and a ballot's number starts at the plan's version times 2^24. These two limit the harm of a wrong confirmation.

## Test
`tests/site_plan/test_grown_sites.py` has a story for each part, and `test_planted_growth_bugs.py` takes each part out and sees its story fail.
The fuzzer now restores whole small sites with their old plan files, and finds the bug again when the time-out is put back (`tests/fuzz/test_backup_operator.py`).
Three tests that held the 5 s time-out, and two of the checker's, now hold the new rule. The fuzzer's operator confirms a plan after 20 s.

Two reproductions had 1 of 33 eject stations running, and wanted service or a move of the ledger. Both give way to the majority: 16 are too few, and the 33rd counts as the 17th.

## Cost
On one or two hosts, a station that starts serves nothing while half of the eject stations are off, such as the only one, or one of two. It used to wait 5 s.
Its tasks get no outcome until they are back or an operator acts. Growth restarts such a site's induct stations, which may then wait until the new ones have started.

## What was tried and failed
Two cases were left: [71](71-a-whole-site-restored-to-before-it-grew.md) is open, and [72](72-a-station-of-three-misses-the-growth.md) has been fixed since.

- **71.** Most eject stations go back to the old plan too. Every node that answers is then just as it was before the growth, when the site had to serve, so no rule can tell the two apart.
  Changing the API tokens after a growth makes such a site answer 401.
- **72.** The site had three hosts. One station missed the growth, and both others are restored with old plan files.

## Attempt to break it
On real processes, a site on one host was restarted with one eject station of two off, and the runbook was followed. Confirming the plan worked.
So did removing the eject station, but only after closing it, which the runbook now says. A state folder and plan from before this fix opened with all of its 21 tasks.
A plan could stop a working small site with no warning, which is [bug 123](123-a-plan-stops-a-small-site.md) and is fixed.
The checker excused a 503 until most eject stations were there at one time, though a station needs to hear each only once. It now goes by that.
