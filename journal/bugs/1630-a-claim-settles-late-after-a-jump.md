# 1630. A claim settles late after a jump of the clock

## How it showed
Seed 24 of an existing test began to fail after fixes outside the auction had shifted its history. A group of 180 nodes disagreed about one parcel for 2.7 s, from the moment at which a robot with a later clock joined.

## Cause
A group agrees only if one name has reached everybody before the next sets out. So a new claim is left alone for a second, which is enough for a usual flood.
But behind a jump of the clock, each node has to follow the jump before it listens. Here the first name took from 23.2 to 24.7 s to cross the floor. Two robots outbid it at 24.5 s, and the better bid reached the last node at 25.8 s.

A jump also made every claim look old, since the time of its naming was not moved. A node that jumped could therefore trade a claim at once.

## Fix
While the heartbeat that tells of a jump lasts, a new claim is left alone for 2 s. A claim that a jump has moved counts as new.
That heartbeat is set only by a node that holds a lease as it jumps. If no such node has any, the usual second holds.

## Test
`test_a_claim_that_follows_a_jump_of_the_clock_is_left_to_spread_for_two_seconds` fails without the fix. Its case with moving robots also fails with only the first half of it.

Seed 24 passes, and its longest disagreement fell from 2.67 to 1.52 s. On 16 fresh seeds of that story, 1701 to 1716, the mean of that figure fell from 0.56 to 0.47 s, and the worst from 1.22 to 1.04 s. One rose, by 0.04 s.

## Cost
For up to 9 s after two clocks have met, a better robot takes over a claim up to 2 s later. A parcel that has never had a claimant waits no longer, and nor does a loading.

## What was tried and failed
Holding back only the robots' bids left the station free to tie the parcel anew after a second.
