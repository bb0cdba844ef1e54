# 544. A station that was added a plan ago waited for one dead station

## How it showed
A tester who attacked the fixes of bugs 524 to 533 found it, on real processes. Six stations on five computers got two more, in two plans, and one of the six died. The first added station answered 503, and a plain retirement of the dead one was refused.

## Cause
It came with the fix of [524](524-founded-again-after-added-hosts.md). Every station of an earlier plan with shared hosts needed the word of all the others to found its ledger, though here no ledger ever had under five replicas. The checker excused that wait too.

## Fix
A plan that only adds stations to five hosts or more leaves no record in `inducts_regrouped`. Retirements can still have made those ledgers smaller, and a plan doesn't know of them.
So the stations work that out themselves (`is_regrouped`): nobody is spared if an earlier plan with shared hosts has under five left in service. The checker's excuse has been narrowed in the same way.

## Test
`test_a_station_that_was_added_a_plan_ago_does_not_wait_for_one_dead_station_of_six` in `tests/site_plan/test_earlier_places.py`, and the test after it. The tester's scripts for this bug and for 524 were run again.

## Cost
None. A record that an earlier plan has made stays, and a plan that moves or removes a station on shared hosts still makes one.

## What was tried and failed
Leaving out the record, with no check of retirements, lets a station found a second ledger. Five stations on one host get four more hosts, two of those are retired, and a further plan adds stations. The second test holds that story.
