# 1961. A carrier is turned away after a redirect has crossed its permit (open)

## How it showed
The last campaign of the fuzzer found it, in seed 500520019. A station loses its disk in a pick, as the task's chute crashes. Twelve seconds later the token is void, the carrier is turned away at another chute, and the task ends `unconfirmed`. The seed fails alike at 163ac5b5.

## Cause
The lost disk plays no part. At 80.208 s two mirrors write a permit for eject-0. At 80.237 s the owner, which has not heard of it and so sees no holder, proposes a client's redirect to eject-0 alone. At 80.247 s eject-0 crashes.

Its next incarnation can't release the permit, so the proposed route can never open, and a proposal stops all permits. `Director.chute_for` then finds no chute, and the token is voided. Yet the only holder is on both the old route and the new one.

## Test
`test_a_parcel_is_delivered_if_a_redirect_crosses_the_permit_of_a_chute_that_restarts` is expected to fail. Its controls, with only the redirect or only the crash, pass. Later changes gave the seed another history, in which it passes.

## Why it stays
Two fixes were worked out on paper: open a proposed route that has every holder, or grant a permit to a holder that is on both routes. Either keeps the parcel out of a wrong chute, and either can make an answer false.
A redirect gets 409 once its parcel is delivered, which promises that it changes nothing later. That holds because a route opens only while no chute can unload. With either fix, a mirror behind a split can open the route while the others commit the receipt, and the task's chutes then change after the 409.
A safe fix needs a vote between the opening and the receipt. The present outcome is true, and takes a split, a redirect within its first moments, and a crash of the chute before it unloads.
