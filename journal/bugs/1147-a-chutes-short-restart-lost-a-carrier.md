# 1147. A chute's short restart lost a carrier

## How it showed
The tester of the floor restarted a chute for 25 s as a carrier came. The carrier left for the task's other chute, 146 m on, and was given up on the way.

## Cause
The robot left after 10 s of silence. The ledger allowed for that trip only after 30 s.

## Fix
Every lease includes the trip to ask the way, whether or not the ledger has noticed a silence ([the carrier's lease](../460-a-carriers-lease.md)). Robot and ledger take its goals from one function.

## Test
`test_a_carrier_that_has_left_a_restarting_chute_has_time_to_reach_the_next` in `tests/induct/test_carrier_leases.py` fails without the fix.

## Cost
A dead carrier's outcome comes later by that round trip, where trip and grace are over `give_up_s`.

## What was tried and failed
Extending the lease after every silence of 4 s let a chute that keeps restarting put an outcome off past 720 s, which an older test forbids.
