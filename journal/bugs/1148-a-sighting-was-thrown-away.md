# 1148. A sighting of a carrier was thrown away

## How it showed
The tester of the floor restarted a carrier with an empty disk, after it had been sent on. It drove back to the chute on its label, was sent on again, and was given up a minute later.

## Cause
A timer began anew only if the row's heading changed, and the second answer changed nothing.

## Fix
Each request for a carrier renews [the carrier's lease](../460-a-carriers-lease.md), at whichever replica it arrives.

## Test
`test_a_carrier_that_has_lost_its_disk_has_time_to_be_sent_on_again` and `test_a_sighting_counts_though_only_the_mirrors_hear_of_it` in `tests/induct/test_carrier_leases.py`. Both fail without the fix.

## Cost
A mirror that is asked for a permit sends the sequencer one message. Mirrors are asked only when the first request has gone unanswered.

## What was tried and failed
Nothing failed.
