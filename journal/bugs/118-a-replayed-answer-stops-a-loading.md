# 118. A stranger's replay kept a loading from being done

## How it showed
On the fake site, a hold lapsed and the vehicle drove off. One of its answers was then sent to the station again after each later one. The vehicle never came back, and the task was still `waiting` after 90 s.

## Cause
All the `Go` signals of one transfer had the same nonce. So an old `Ended(not moved)` was heeded again, and its used ticket took the place of the present one.

## Fix
The station takes a new nonce each time that it heeds such an answer.

## Test
`test_a_recorded_answer_does_not_keep_a_hold_from_being_renewed` in `tests/runtime/test_transfers_with_two_faults.py`. It fails without the fix.

## Cost
An answer that is on its way at that moment is ignored, and the next `Go` asks again.

## What was tried and failed
Nothing else was tried.

## Attempt to break it
In 16 runs on the fake site, random earlier answers were replayed after each true one, at the belt or at the chute. In eight of them the station's signals were replayed too. Each parcel was delivered.
