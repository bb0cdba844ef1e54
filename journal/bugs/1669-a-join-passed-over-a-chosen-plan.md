# 1669. A join passed over a plan that the stations had chosen

## How it showed
The tester of the plan's fixes paused a command after the induct stations had chosen its plan, which revoked a token. An eject station then started with a rival, and a second operator joined it. The join exited with 0 and kept the token, and two plans of one version ran.

## Cause
A plan that may have been chosen must be completed before any other. Three things broke that rule when stations held rivals.
The fix of [1663](1663-an-abandoned-plan-blocked-a-join.md) skipped an accepted plan unless it followed from every rival. A station forgot its accepted plan when the join of a higher rival asked about a later version. And a majority's promises could lack a plan that fewer stations had chosen under `--accept off:NAME`.

## Fix
A command completes an accepted plan that follows from any of the stations' plans, says so, and exits with 1. The next command joins the rivals.
The other rival's stations refuse that plan, so it needs a majority of its own rival's voters, or else all of them that answer and can take it. Any other majority on that rival includes one of those.
A station keeps an accepted plan until it runs one of that ballot's version, or accepts a higher ballot's. A join waits for the promise of each station that says that it holds one.

## Test
`test_a_join_first_completes_a_plan_that_was_chosen_on_one_rival` and `test_a_join_waits_for_the_only_station_that_accepted_a_plan`.

## Cost
Such a join takes two commands, and the first waits out its `--patience` for the stations on the other rival. If that rival is higher and its stations are erased between the two, the second needs `--accept lost-plan`.

## What was tried and failed
Undoing the fix of 1663 was considered. It would have left the second and third causes.
