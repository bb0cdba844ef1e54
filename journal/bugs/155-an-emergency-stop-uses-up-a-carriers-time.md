# 155. An emergency stop uses up the time that a carrier gets after a split

## How it showed
An emergency stop had lasted 800 s when the wire split for 400 s. Both ended together, and the task ended `carrier_lost` while its sound robot drove to the chute.

## Cause
The fix of bug 47 lets a split no longer renew the wait of a carrier that has been overdue for twice `give_up_s`. It counted the stop as such time. During the split the station no longer heard of the stop, so its deadline passed.

## Fix
That sum leaves out emergency stops, as the deadline does.

## Test
`test_an_emergency_stop_does_not_use_up_the_time_that_a_carrier_gets_after_a_split`, seen to fail without the fix.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.
