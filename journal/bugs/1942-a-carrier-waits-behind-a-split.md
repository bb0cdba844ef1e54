# 1942. A carrier waits behind a split (open)

## How it showed
A campaign of the fuzzer at commit cd0dfce3 found it, in 500510085. A task ends `carrier_lost`, and the checker sees nothing that held its robot up.

## Cause
A client redirects the parcel to eject-3, which a split of the wire parts from the ledger, and at once to eject-0 or eject-5. The carrier has heard only of the first. From 105 s on it waits at eject-3, and asks the way at eject-2, which is behind the split too. The ledger looks for it at eject-5, and voids its token at 138 s, when `give_up_s` of 28 s has passed.

The checker's `held_up` counts a crash of any chute that the carrier came to, but a split only of the chute that the outcome names.

## Fix
None. The outcome is true, and a chute that a working ledger can't reach counts as gone. So it seems to be the checker that lacks the rule.

## Test
`test_a_carrier_that_waits_at_a_chute_behind_a_split_is_held_up` is expected to fail. The seed has had another history since the timing changed, and passes.

## Cost
None, as nothing has changed.
