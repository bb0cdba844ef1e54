# 41. What a captured robot forged by radio outlasts its revocation

## How it showed
A robot's key forged a withdrawal for each of a station's parcels, and intents of robots that don't exist. After its revocation the parcels had no claimant, and robots stayed away from that station.

## Cause
A record that named no robot and had no lease passed for a bare listing, whatever its round and bid, so it never lapsed and nothing could beat it. And adverts were kept whichever key they had come under: an intent until it was due, a demand for ever.

## Fix
The claim table takes nothing that a robot has written, a withdrawal included, without a lease. So every forged bid ends by itself, and a station already overrules what is listed in its name.
When the radio's key changes, a node forgets all adverts but for when it last heard each station, and makes its own anew. A station that is down can't overrule a listing, so no robot sets out for the parcels of one that has not been heard under the new key.

## Test
`tests/auction/test_revocation.py`. Its four tests of forgeries were seen to fail without the fix. The fifth holds that a new key changes no honest claim.

## Cost
Belt wait on `small.toml`, simulated with seeds 1 to 3, is the same before and after: p50 0.00, 3.26 and 0.00 s, and p99 19.9, 27.2 and 6.81 s.
For some seconds after a new key, robots rebalance on less news, and a blocked charger or a silent dock has to be found again.
Promises 3 and 4 still break while a new key spreads (bug 62), but no more often. With 30 frozen robots on `small.map`, 12 parcels and 100 seeds, promise 3 broke in 94 runs before and in 90 after,
and promise 4 in 24 and 23. That is 966 and 854 violations of the first, and 112 and 108 of the second. The first 30 of those seeds alone had 11 and 36 of the second.

## What was tried and failed
Starting the auction afresh under a new key was not tried. It would take every honest claim out of the views at each change of key.

## Attempt to break it
In 500 runs of the auction's rig, a captured robot forged up to six claims, epochs, adverts and jumps of the clock, and was revoked. The honest robot always claimed the parcel again.
With the second station switched off, 9 runs with a jump of the clock ended with the robot on its way to look at that station. The rig's robots don't move, so that was not followed further.
