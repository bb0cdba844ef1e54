# 4433. A plan that turned traffic control on did not crawl

## How it showed
The author of [2860](../2860-traffic-control-by-default.md) listed it.

## Cause
`changes_rights` took a plan without scanners to give no rights. A vehicle under such a plan takes any way.

## Fix
That plan crawls like any other. A new site whose first plan let no vehicle start needs neither a crawl nor `--accept never-started`.

## Test
`test_a_plan_that_turns_traffic_control_on_crawls_unless_no_vehicle_can_have_run`.

## Cost
The apply that adds a second real vehicle exits with 3 until that vehicle has been started.
