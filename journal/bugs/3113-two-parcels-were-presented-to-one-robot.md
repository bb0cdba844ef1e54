# 3113. Two parcels were presented to one robot

## Who found it
The fuzzer, with seed 100000040. The reviewer of the design later showed that one gap of 4 s in the dock link is enough.

## How it showed
A robot lost the order to pick P, and was then ordered to pick Q. Both parcels were presented to it, and it got P. Q read `delivered` while it lay on the belt, and P was in Q's chute.

## Cause
A belt knows which vehicle picks, but not which order that vehicle is carrying out. The station kept a robot from a second loading only for the 4 s in which the first order could be on its way.
Both test worlds hid this, since their picks got whichever parcel the order named.

## Fix
A robot has at most one loading in doubt at a belt (`Pairing.may_load`). A robot whose loading is stuck is asked to make way, so that others can be loaded.
In both test worlds a pick now gets the parcel that was presented first.

## Test
`test_a_robot_whose_order_was_lost_is_presented_no_second_parcel` in `tests/runtime/test_transfers.py`. The stories that gave a robot a second parcel at the same belt now give it one at another belt.
The harsher pick alone was not enough for the fuzzer, which found nothing in 84 seeds without the fix. Its `LOST_ORDER_SEEDS` found the bug in 3 of 13.

## Cost
That robot gets nothing else at that belt until the doubt ends, and if it has claimed another parcel there, it waits up to two minutes before it looks elsewhere. A vehicle that ignores its picks is named by its station within 30 s, but says `lifts_untold` itself only at its third parcel.

## What failed
The first fix (6809c7a9) was this rule, and was taken back because two stories built the state that it forbids. The second gave up a robot's other loadings along with the first, at belts with several berths. That left the gap open at one berth, and gave up a sound parcel.
To send a stuck robot off at once, the station could tell it that the belt is closed. But the robot then tells the whole fleet so.
