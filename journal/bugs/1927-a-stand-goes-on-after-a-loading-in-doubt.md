# 1927. A stand goes on after a loading in doubt

## How it showed
A tester tried the fix of [1802](1802-a-repeated-pick-gets-the-next-parcel.md) on real processes. A vehicle with no load sensor failed one pick at a first-in, first-out stand with no controller, and the task ended `unconfirmed` with its parcel still there. Each later pick got the parcel before its own, and read `delivered`. A power cut of a vehicle and its robot in a pick did the same.

## Cause
The station goes on as if a person had taken that parcel off. The marks of 1802 come only from a pick that is repeated.

## Fix
The stand [stops until a person has named its head](../2140-a-blind-stand-stops.md), whenever a task has ended with no proven pickup. The marks are gone.

## Test
`test_a_failed_pick_stops_a_bare_stand_until_a_person_has_named_its_head`, and the others in `tests/vehicles/test_retried_picks.py`.

## Cost
The stand stands still until somebody comes, even if the parcel is where it should be.

## What was tried and failed
The station counted a loading that had ended `unconfirmed`, with a carrier and no pickup, as a mark of 1802. So each task that was saved before that end was marked too, on a first-in, first-out belt with no sensor and no scanner. This bug's test then passed. The change was undone for two reasons.

It only put the wrong answer off. The marks end when the station's list runs empty, but the stand then still holds a parcel. On virtual time, P's pick failed and Q ended `unconfirmed`. R was saved after that, and read `delivered` while it was still on the stand. With nothing behind P, the very next task did so. Marks that never end would be true, but the stand could then never deliver again.

It also gave up sound parcels, since the station can't see whether the parcel in doubt has left.
- When P was taken off in time, as the manual asks, Q and R reached their chute and ended `unconfirmed`. They are delivered without the change.
- Seven cases of `test_no_crash_in_a_loading_lets_a_parcel_pass_the_head_or_stops_the_belt` failed, in which a robot is down for 100 s after a crash in its loading. Four have a blind belt. Three have a scanner at the head only, which the change overlooked and could have been taught. Another 600 quick tests of `tests/induct/test_fifo_belt.py`, `tests/vehicles/test_retried_picks.py` and `tests/transfer` passed.
- Fuzz seeds 140000141 and 140000212 broke promise 1 with a needless `unconfirmed`, and pass without the change. They were among 100 seeds with first-in, first-out belts, whose run was stopped after 130 s, before all had ended.
