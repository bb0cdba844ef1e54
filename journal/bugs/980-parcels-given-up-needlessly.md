# 980. Parcels were given up needlessly

## How it showed
The fuzzer found two cases. With the seed 500040051, a split of the wire lost the answer that sent a carrier on, and its parcel ended `carrier_lost`. With 500040090, the only capable robot never got a berth, and five parcels ended `no_robot`.

## Cause
In the first, the ledger looked for the carrier only at its new chute, though it could not know that the robot had heard of that. In the second, a robot that had made way at a dock with no line was always back before the capable one.

## Fix
The ledger also asks the chute from which it sent a carrier on. [The carrier's lease](../460-a-carriers-lease.md) does not run out while that chute is silent, until it counts as gone.
A robot that makes way at such a dock rests first ([journal 370](../370-crowds-at-full-chutes.md)).

## Test
`test_a_carrier_that_never_heard_that_it_was_sent_on_is_waited_for` in `tests/induct/test_carrier_leases.py` fails without the first fix. Both seeds are in `tests/fuzz/test_chute_cases.py`. Their passing proves less, since any change gives a seed another history.

## Cost
One more question every 10 s while a carrier is on its way from one chute to another.

## What was tried and failed
Nothing failed.
