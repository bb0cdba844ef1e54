# 4074. A crawl waited for a retired station

## How it showed
The tester of upkeep retired a station and closed an aisle. The fleet crawled for good, and status found nothing wrong.

## Cause
Only the first keeper called the roll, and it waited for every induct station of the plan.

## Fix
The first station in service calls, and waits only for those in service. A retired station confirms no robot's plan. A station that is only silent may still confirm an old plan, so it is waited for, and `plan apply` refuses to begin such a crawl.

## Test
`test_a_crawl_waits_for_no_retired_station_even_if_that_is_the_first`, and tests/admin/test_changing_rights.py.

## Cost
While a station is down, a change of the floor needs its retirement or `--accept crawl`.
