# 521. A merge made a doubt old at once

## How it showed
A tester who read the second fix of [436](436-forged-parcels-wake-later.md) suspected it, and a story showed it. Two islands had got a new key apart. When they met, robots gave up true claims before their station could confirm its listing.

## Cause
A doubt's age was counted from the interval in its record. That of the island with the later clock wins, and may be long past. A jump of the clock aged a doubt too.

## Fix
Each node counts the intervals that have begun since it learnt of the doubt, and a jump counts as one.

## Test
`test_a_merge_with_an_island_that_got_the_new_key_at_a_later_time_ends_no_claim` in `tests/auction/test_revocation.py`, which was seen to fail without the fix.

## Cost
A robot that hears of a doubt late keeps its claim on a forged parcel for 3 to 6 s from then.

## What was tried and failed
Nothing.
