# 1380. A carrier was given up on its way to a far chute

## How it showed
The tester of the carriers restarted a chute for 20 s, beside three dead ones and out of radio range. Its carrier drove on to a far chute, and was given up on the way. The fix of [bug 1157](1157-a-carrier-among-dead-neighbours.md) brought this.

## Cause
A lease allows for a trip from anywhere only after a long silence. The robot set off for the far chutes after one of 10 s.

## Fix
After so short a wait it tries only the near places, and then its own chute again.

## Test
`test_a_carrier_tries_its_own_chute_again_before_it_sets_off_for_a_far_one` in `tests/induct/test_carrier_leases.py` fails without the fix.

## Cost
A carrier whose near places are all dead gets past them about two minutes later.

## What was tried and failed
Nothing failed. Adding the far chutes to every lease is the third option of [journal 460](../460-a-carriers-lease.md).
