# 102. A stolen key keeps a task open for as long as it speaks

## How it showed
On the fake site, a lost parcel's task stayed `picked_up` for 900 s while another robot said `Arrived` with its label each second. So did one whose eject station sent only pings.

## Cause
An eject station reported a parcel as present whichever robot claimed to have it, and each such report renews the ledger's wait. Any message from an eject station ends its silence, though it answers no question.

## Fix
An `Inquiry` names each task's carrier, and only that robot counts as waiting with it. A late parcel of which a speaking eject station says nothing for twice `give_up_s` ends `unconfirmed`.
So does one whose carrier has been missed for 104 minutes, whatever that station says.

## Test
Three tests in `tests/net/test_stolen_keys.py`, from `test_a_robot_that_claims_to_wait_with_a_lost_parcel_does_not_keep_its_task_open` on. They fail without the fix.

## Cost
Three bytes a task in an `Inquiry`. A stolen key can still put off the outcome of its own parcel, or of those at its own chute, up to [the bounds](../3102-every-bound.md#waits).

## What was tried and failed
The first version also counted the time in which a lone station heard nobody. That gave up a parcel after nine minutes of a dead cable.

## Attempt to break it
Nothing was found by reading what a robot's or an eject station's messages can renew. The largest `Inquiry` with its carriers fits into a relayed message.

## Second attempt to break it
An eject station's stolen key sent random mixes of reports, pings, stops, requests for permits and restarts, in 161 stories with short settings. Every task ended, after 667 s at most, where the bounds add up to 1,068 s.
