# 1226. Allocations take over a second, and real runs agree late

The burst is fixed. The real runs on a host that was short of processors are still not traced.

## How it shows
A reader of the journal collected its cases ([331](../331-season-and-stations-in-real-time.md), [251](../251-backlogs-take-turns.md)). Real runs of season.toml and sorter.toml have broken promises 3 and 4.
On virtual time, a burst of 300 parcels at 8 s after the start of 600 robots has a median allocation of 1.7 s.

## Cause
The burst is traced. Each station lists one parcel every 0.5 s, and nearly every parcel is allocated as soon as it is listed: 239 of 243 never changed their claimant.
So the time is spent in `Admission._paced_until_s`, which makes stations take turns just after a fleet's start. That pacing is the fix of [bug 65](65-a-fleets-start-breaks-promise-4.md), and keeps promise 4.
It delays no pickup, since a robot in a berth is loaded whether or not the parcel is listed. The emergency stop in the test plays no part in it.

The real runs are not traced. [Three later ones on a quiet host](../1702-the-scenarios-after-the-fixes.md) kept every promise. A simulated sorter showed [bug 1701](1701-two-restarted-robots-agree-too-soon.md).

## Fix
The pace is meant for what piles up while a fleet's clocks meet. It now ends for each station as soon as that has listed all its parcels, and no longer at a fixed time.

## Test
`test_a_frozen_fleet_of_600_allocates_a_burst_within_a_second` now passes for a burst at 8 s too. `test_a_station_at_which_nothing_piled_up_lists_a_burst_at_once_just_after_the_start` is the quick story.

## Cost
None was seen. A parcel that comes before the clocks have had their time to meet still waits for that, which is bug 65's rule.
