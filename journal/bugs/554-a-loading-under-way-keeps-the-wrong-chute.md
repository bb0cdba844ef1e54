# 554. After a fork, a loading that was under way was joined with the other side's chute

## How it showed
A tester who attacked the fix of [539](539-a-fork-names-the-wrong-chute.md) found it, on real processes. The story is the same, but the station is killed during the lift. The task named the second chute and the label the first, so the parcel went to a reject lane.

## Cause
The row that was set aside had a carrier and no pickup, so its route was not taken. The vehicle already had the label.

## Fix
Its route is also taken if the station's belt still awaits a loading of that carrier under that label (`HeldLedger.is_loading`). The row alone would not do: it may be from before a call-off, and would undo a redirect for nothing.

## Test
`test_a_loading_of_the_losing_side_keeps_its_chute_if_the_belt_still_awaits_it` in `tests/ledger/test_set_aside_rows.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
As for 539, the winning side's redirect has no effect. That is now so even if the loading had still been held back, since the belt can't tell after a restart.

## What is left
A station that comes back without that disk has no such row. That is part of [bug 6](06-stations-written-off-behind-a-cut.md).
