# 159. A carrier is given up while it is away to ask

## How it showed
A held carrier left to ask during a long split. Its chute restarted, the wire healed, and the task ended `carrier_lost` before the robot was back. The same happened with no restart, where the trip took longer than `standstill_max_s` and `give_up_s` together.

## Cause
Only the eject station's memory covered the trip that the fix of bug 46 brought in, and the ledger counted its word as time at a jammed chute.

## Fix
After a split of `give_up_s` or more, a carrier's new wait is at least a drive from its chute to the farthest induct station and back, with the grace of any trip.
A sequencer that has just started knows of no split, so it allows as much for every parcel that it finds on its way.

## Test
`test_after_a_long_split_the_ledger_waits_for_a_carrier_that_may_be_away_to_ask`, whose two cases were seen to fail without the fix. So was `test_so_does_a_sequencer_that_has_restarted_and_knows_of_no_split`.

## Cost
After such a split or a restart, a lost parcel gets its outcome later if that drive takes over about 145 s.

## What was tried and failed
Adding the drive to `give_up_s` delayed outcomes on small floors too, which `test_a_carriers_absence_counts_only_from_the_healing` refused.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.

## Second attempt to break it
Nothing was found by reading. A station that keeps restarting now has a limit ([200](200-a-restart-begins-the-waits-anew.md)), which leaves room for the trip.

## Third attempt to break it
In 89 stories a long split healed at a random point of the carrier's trip of 20 to 500 m, with restarts of the chute, the station or a mirror, and a second split. Every parcel was delivered.
