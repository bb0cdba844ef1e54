# 4714. A chute's count delivered a parcel whose drop never began

## How it showed
It was found by the tester of transfers and stations. A slow dock link dropped out for 4 s, so the vehicle's hold lapsed. Something else then went down the chute, and the task read `delivered` while its parcel was aboard. 0.5.0 does the same.

## Cause
The rule of [4220](4220-a-stray-count-delivered-a-parcel-aboard.md) is that a count delivers nothing against the vehicle's word. But "not moved" was heeded only if it came later than a `Begun`.

## Fix
The order's state already says whether the last word was "not moved", and the rule now asks that. No times are compared.

## Test
`test_a_count_delivers_nothing_while_the_vehicles_last_word_is_that_the_parcel_has_not_moved`.

## Cost
If such a vehicle is called back, drops, and dies before any word of that arrives, its task ends `unconfirmed`.
