# 330. A bid under the old key is not believed

Open. It is what the fix of [bug 62](62-a-new-radio-key-splits-the-views.md) leaves.

## How it showed
It was found by reasoning, and shown in a story: the robot that is nearest to a parcel lacks the new radio key, bids, and names itself, while the others name another. That lasts until it gets the plan.
It did not show in 14 runs with 330 robots, where some robots lacked the plan for 8 s and more.

## Cause
A node with the new key believes nothing under the old one, which a revoked robot holds too.

## Test
`test_the_nearest_robot_agrees_with_the_others_though_the_new_key_is_slow_to_reach_it` in `tests/auction/test_revocation.py`, an expected failure.

## What was considered
Neither of these was built.
- Accepting the old key for a while would end it, but a revoked robot could forge bids for that long. The threat model says that it can't.
- A robot could make no bid while it hears a newer key. That would narrow it, but the claims that it already holds would still lapse among the others and not in its own view.
