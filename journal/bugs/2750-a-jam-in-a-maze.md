# 2750. A jam in a maze (open)

## How it showed
Fuzz seed 500042474 breaks promise 7, since the changes of timing after commit f3c79fae gave it another history. Robot-1 stays within 3 m of one spot from 438 s to 506 s. The seed breaks no other promise. Seed 500278014 has a stand of 66 s, and had none at f3c79fae. It has not been traced, and may be of another kind.

## Cause
Only the robots' positions have been read. Five of the eight robots meet in a few passages that are one cell wide. Robot-1 stands in the top row from 450 s, with a carrier on one side and robot-7 on the other, and two more robots close the way down. The knot comes undone by itself, one robot at a time.

It is not known whether a change has made such jams longer, or the seed has only come upon one.

## Fix
None yet.

## Test
`test_a_slow_carrier_does_not_leave_its_chute_to_ask_the_way_for_ever` is expected to fail, but only by a long stand.

## Cost
None, as nothing has changed.
