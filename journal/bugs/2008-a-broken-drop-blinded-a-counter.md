# 2008. One broken drop blinded a counting chute until its station restarted

## How it showed
A vehicle with no load sensor lost its power in a drop, and took that parcel to the reject lane. Every later parcel at that chute was counted, and ended `unconfirmed`.

## Cause
The counter credits a count only while it awaits one parcel, and it awaited the broken drop for good. A vehicle that no longer knows a hold says nothing about it.

## Fix
A vehicle answers `Clear` to the order for a drop, if it has no lift under way and no longer carries that task. The chute stops awaiting the parcel 10 s later, when nothing can still be sliding. It also stops once the robot has been removed from the plan.

## Test
`tests/transfer/test_counters_see_again.py`.

## Cost
While that robot is silent the counter stays blind, since its vehicle may still drop by itself. `skerry status` then names the robot, and says to start or remove it.

## What was not done
Ending the wait when the token is void would be too late by minutes, and proves nothing: a void token stops no vehicle that already has its order.
