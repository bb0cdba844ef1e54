# 15. A stranger who replayed one datagram lost a belt's parcels

## How it showed
One recorded `Ask` was sent to a robot again and again. Each parcel then left the belt for no robot, and ended `carrier_lost`.

## Cause
The vehicle took any authentic `Ask` for a new one, and replaced the hold that the station was about to use.

## Fix
A vehicle gives or renews a hold only for a signal that has its present *ticket*, a random number that is good once and for 3 s. It answers any other `Ask` with that ticket, and does nothing else.
Its answers repeat the station's nonce, so a recorded `Held` or `Ended` matches no question.

## Test
`test_recorded_signals_hold_no_vehicle_and_move_no_parcel` and `test_a_recorded_go_does_not_load_a_parcel_that_has_been_given_up` in `tests/runtime/test_transfers.py`. Both fail if any ticket is accepted.

## Cost
One more round trip on the dock link for each transfer, within the same limit of 0.25 s.

## What was tried and failed
Giving a replayed `Ask` the same hold lost no parcel. But a replay could still hold the vehicle for 3 s, make it write to its disk, and so push real holds out of its record.

## Attempt to break it
No recorded `Ask` or `Go` was found that does harm. A recorded answer did: [bug 118](118-a-replayed-answer-stops-a-loading.md).
