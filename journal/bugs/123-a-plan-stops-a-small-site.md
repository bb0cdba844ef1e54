# 123. A plan stopped a working small site, with no warning

## How it showed
On real processes, a site on one host had two induct stations and two eject stations, one of which was off. It took tasks. `skerry plan apply` added an induct station and exited with 0.
Both induct stations restarted, and answered 503 from then on.

## Cause
Since bug 4, growth restarts a small site's stations, and a start waits for most of the eject stations. The review of a plan objected to a restart only while an induct station was silent.

## Fix
It also objects if the new plan has one or two hosts and half of its eject stations are silent. `--accept stop:NAME` overrules that.

## Test
`test_no_station_on_two_hosts_is_restarted_while_half_of_the_eject_stations_are_silent` in `tests/admin/test_plan_review.py`. The same command on real processes is now refused.

## Cost
None.

## What was tried and failed
Nothing. The review does not know of retirements, so it misses a site that is on two hosts only because a station is retired and not yet removed.
