# 1146. A redirect never reached its carrier

## How it showed
The testers of the chutes and of the plans, and the fuzz seed 500861313, each had a redirect get 200 while the old chute was unplugged, split off or removed. The sound carrier ended `carrier_lost`.

## Cause
The ledger assumed that a carrier asks next door within a minute. The robot did so only if its task had other chutes at the pickup. The ledger also asked only the new chute about it.

## Fix
A robot that is held up always asks the way, and an induct station's `Outcome` names the chute too. The row's outdated heading keeps the chute that the carrier last heard of, so no stored field is new. The sequencer asks that chute as well, and [the carrier's lease](../460-a-carriers-lease.md) does not run out while it is silent.

## Test
The three tests of redirects at unplugged and removed chutes in `tests/induct/test_carrier_leases.py`. All fail without the fix.

## Cost
In a split of the wire, every waiting carrier now drives next door once a minute, if its battery affords that.

## What was tried and failed
At first a robot that came back from an induct station left for next door at once, without trying its own chute. `test_a_robot_that_cannot_be_cleared_does_not_block_the_queue` showed that.
Asking next door would not be enough alone, since neighbours may share the dead switch.
