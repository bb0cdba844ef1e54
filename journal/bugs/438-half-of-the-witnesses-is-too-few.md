# 438. The first fix of 373 lost tasks on a grown site, and revived a token

## How it showed
A tester who attacked that fix found three bugs on real processes, each on a site with two chutes of which one was off.

- A site that had grown to five computers kept its first ledger on one disk. That disk was restored, and a saved task read 404.
- A retired station's tasks got no outcome, since its ledger could not move.
- With a restored induct station and an emptied eject station, a revoked token worked again.

## Cause
That fix let a ledger move only once both of two eject stations had the plan, so that a start could do with one.

## Fix
Those two thresholds are as they were before it: half for a move, and most for a start. The wait that they had ended is the lesser bug, and is [open again](373-a-small-site-waits-for-ever.md).
The checker counts likewise, and excuses an old eject disk only for the start that follows it.

## Test
In `tests/site_plan/test_grown_sites.py`, `test_one_eject_station_of_two_that_has_the_old_plan_too_is_no_proof` has its first story back, and `test_nor_one_that_the_other_missed` is new. Both were seen to fail with the first fix of 373.

## Cost
One emptied eject disk of two, in a power cut, needs `confirm-plan` again.

## What was tried and failed
Nothing.

## Attempt to break it
Two testers ran the first's scripts again, and they pass. One found [439](439-a-move-that-waits-leaves-one-disk.md). The other noted that the checker excuses the wait of open bug 373, so the fuzzer doesn't show that bug,
and that the test of the revocation asks the helper function and not the command.
`test_and_the_command_says_so` in `tests/admin/test_commands.py` now asks the command, and was seen to fail without the rule about earlier plans.
