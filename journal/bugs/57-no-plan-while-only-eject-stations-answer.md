# 57. No plan can be applied while only eject stations answer

## How it showed
The one computer of a site's induct stations was dead, and an eject station ran. With every `off:NAME` accepted, `skerry plan apply` still ended with "too few stations answered in time".

## Cause
The voters were the induct stations that answered, which were none. The command waited for their votes all the same.

## Fix
An electorate with no voters is left out, as it is for a stopped site. The operator must still accept `off:NAME` for each induct station.

## Test
`test_the_induct_stations_of_a_dead_host_can_be_moved_while_an_eject_station_runs` in `tests/admin/test_recovering_a_site.py`, which was an expected failure until this fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
By reading only. Two commands that both say that every station is off can make rival plans, as docs/plan.md says. Nothing else was found.

## On real processes
With all three induct stations killed and the eject stations running, the plan was refused without the `off:NAME`s, and made with them. The induct stations then started on it.
