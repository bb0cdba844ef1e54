# 2350. A robot that did not know its position adopted no plan

## How it showed
Fuzz seed 60000068 broke promise 3. Two robots restarted in a drop, with empty disks and an old plan file. They adopted the site's plan only when their lifts had ended, 2.4 s later, and named no claimant until then.

## Cause
A robot puts off a plan that closes its cell, so that it can drive out by the old one. It also put off every plan while it did not know its cell. A vehicle reports none until a lift from before a restart has ended, or while it is out of reach.

## Fix
Such a robot now puts off only a plan that closes some cell (`_Fetched.may_strand`). That one still has to wait for the position, as it does for a robot in a closed aisle.

## Test
`test_a_robot_that_does_not_know_where_it_is_adopts_a_plan_that_closes_no_cell`, and the seed in `tests/fuzz/test_open_seeds.py`. Both fail without the change.

## Cost
Such a robot builds the old plan's floor once more.
