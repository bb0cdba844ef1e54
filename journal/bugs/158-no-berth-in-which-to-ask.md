# 158. A held carrier finds no berth in which to ask

## How it showed
On an idle site with two induct stations and an unplugged chute, a carrier still had its parcel 1,500 s after the pickup, though its task had ended. That was with three robots and one berth a station, and with ten and two.

## Cause
A robot has a dock link only in a berth, and an empty robot that waits for a parcel keeps its berth.

## Fix
A replica knows when a carrier may come: a task has ended `unconfirmed`. For an hour from then, whenever it has loaded nothing for 30 s, its `Welcome` asks robots to take turns in the berth.
The carrier waits in the line for a quarter of its patience, and makes every other trip to the parcel's own station.

## Test
`test_a_carrier_gets_away_from_an_unplugged_chute_on_an_idle_site`, which fails without the fix with three robots and with ten.

## Cost
For an hour after such an outcome, idle robots at that ledger's idle stations step aside every 5 s. That uses charge, and a parcel that comes just then waits for one swap.

## What was tried and failed
Nothing. Turns at every idle station were not tried, since they would cost that at all times.

## Attempt to break it
With `retention_s` at 10 s the carrier still had its parcel after 600 s, since robots had stopped making way before it came. They now do so for an hour, whatever the retention.
`test_also_if_its_task_has_been_pruned_by_the_time_that_it_asks` fails without that.

## Second attempt to break it
A restart of the stations after the task was pruned brings the bug back ([293](293-a-restart-forgets-an-expected-carrier.md)). With the shipped retention the carrier got away after such a restart.
