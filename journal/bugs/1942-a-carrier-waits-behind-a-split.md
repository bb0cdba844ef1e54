# 1942. A carrier waits behind a split

## How it showed
A campaign of the fuzzer at commit cd0dfce3 found it, in 500510085. A task ends `carrier_lost`, and the checker sees nothing that held its robot up.

## Cause
A client redirects the parcel to eject-3, which a split of the wire parts from the ledger, and at once to eject-0 or eject-5. The carrier has heard only of the first. From 105 s on it waits at eject-3, and asks the way at eject-2, which is behind the split too. The ledger looks for it at eject-5, and voids its token at 138 s, when `give_up_s` of 28 s has passed.

The checker's `held_up` counts a crash of any chute that the carrier came to, but a split only of the chute that the outcome names.

Seed 2000002236 showed the same with no redirect. The ledger had sent the carrier on from a full chute, a split of 79 s kept that word from it, and `give_up_s` was 28 s.

## Fix
The checker was wrong: the promises count a chute that a working ledger can't reach for long enough as gone. It now counts a split of any of the task's chutes that the carrier came to, until it was last there, just as it counts a crash.

## Test
`test_a_carrier_that_waits_at_a_chute_behind_a_split_is_held_up`, and seed 2000002236 in `tests/fuzz/test_open_seeds.py`. `test_a_split_holds_up_no_carrier_that_never_came_to_the_chute_behind_it` holds the limit of the rule.

## Cost
None.
