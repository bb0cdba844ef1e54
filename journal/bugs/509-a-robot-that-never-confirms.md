# 509. A robot that agreed to loadings and never confirmed them could starve a belt

## How it showed
A tester suspected it from the code. A test showed it with an auctioneer that prefers that robot. It has not been seen on real processes.

## Cause
A robot that refuses a loading gives way to the others at the dock. One whose loading was called off came back as untried, so it could get every award.

## Fix
The station notes when each robot last failed to confirm. Of the untried robots, the candidates are those that have not failed, or else the one that failed longest ago.
The notes are dropped when any loading is confirmed, or when the auctioneer can give those candidates nothing, so a robot that has missed one `Confirm` is not starved in turn.

## Test
`test_robots_that_agree_and_never_confirm_do_not_starve_a_belt` in `tests/runtime/test_held_loadings.py` fails without the fix.

## Cost
None. Such a robot can still get every other award, and each costs 1 or 2 s and two commits.

## What was tried and failed
Nothing failed.
