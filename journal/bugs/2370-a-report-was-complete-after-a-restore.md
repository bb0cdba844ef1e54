# 2370. A report called itself complete after a restore

## How it showed
A default site was backed up, and delivered three more parcels before the archive had read them. It was restored, and its loss was accepted. `skerry report` then counted six of nine deliveries, and said that it was complete.

## Cause
After a break, the archive only asked whether a ledger still knew the last outcome that it had given. A backup that is newer than that outcome passes this check.

## Fix
A ledger's header keeps the time at which a loss was last accepted, and `GET /v1/station` shows it as `loss_accepted_at`. The archive asks for it once a ledger has caught up after a break, and records the break as a gap if that time is in it. `skerry moved` leaves no gap.

## Test
`test_a_break_in_which_a_loss_was_accepted_is_a_gap_though_the_last_outcome_survives` in `tests/archive/test_follower.py`.

## Cost
The archive asks each station once more after a break. A header has one more byte, or nine after a loss.

## What was rejected
- The epoch of the acceptance can't replace its time, since two restores of one backup reach the same epoch.
- The survey at the start of a round comes too early. A loss that is accepted during the round would be dated after the break.
