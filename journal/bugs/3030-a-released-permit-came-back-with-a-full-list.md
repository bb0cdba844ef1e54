# 3030. A released permit came back with a full list

## How it showed
In fuzz seed 1000007304, a carrier was turned away by a sound chute, and its task ended `unconfirmed`. The chute had crashed three times, and kept its disk. The manual had this among the ledger's limits.

## Cause
Another chute had had a permit for the parcel, and had released it. A new round began only once the row listed two permits, so that one stayed listed. Three incarnations of the second chute then filled the list. A full list may have dropped a permit, so each chute that it names counts as a holder. With two holders no chute can get a permit, and the token was voided.

## Fix
A row also begins a new round before it lists the permit of a second chute (`Row.needs_new_round_for`). Restarts can still fill the list, but it then names one chute.

## Test
`test_a_parcel_is_delivered_by_a_chute_that_restarts_after_another_has_released_its_permit`.

## Cost
Two more commits for a parcel that changes its chute after a permit was granted.
