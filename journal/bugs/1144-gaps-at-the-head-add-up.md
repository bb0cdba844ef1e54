# 1144. Gaps at a belt's head added up against the parcels in line

## How it showed
The tester of the chutes saw parcels in line end `no_robot` while a robot worked the line off: after an outage of the belt's controller, or if each parcel took 5 s to roll up.

## Cause
The rule is to give up only on evidence. The time with an empty head was summed over any number of pickups, and a head that could not be read counted as empty.

## Fix
Only a head that stays empty for 30 s on end makes parcels missing, and any parcel that may be ahead of them ends that. Time in which the belt's driver fails does not count.

## Test
`test_gaps_at_the_head_do_not_add_up_against_the_parcels_in_line` and `test_nor_does_the_time_in_which_the_head_cannot_be_read`.

## Cost
None: it is the same pass over the belt's parcels.

## What was tried and failed
Nothing failed.
