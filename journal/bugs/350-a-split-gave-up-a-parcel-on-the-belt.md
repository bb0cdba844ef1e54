# 350. A split of the wire ended a parcel on the belt `unconfirmed`

## How it showed
A tester found it on real processes. A robot agreed to load at a station that was cut from the wire, and then carried 34 parcels for another. After the heal it was silent about its hold, and the task ended `unconfirmed`.

## Cause
The parcel was tied to that robot for as long as the ledger couldn't commit, though no `Go` had been sent. And the vehicle forgot its holds by age alone.

## Fix
The station calls off a loading that it has held back for 3 s. The parcel goes back into the belt's list, and the row loses its carrier and counts one more call-off.
Rows join on the carrier with the highest count, and a `Go` waits for the commit of that very count.

Only the sequencer that ordered the loading may do this, since only it knows that no `Go` was sent. If a successor has taken over meanwhile, the call-off is dropped like any late write, such as a cancel.
An old belt file may still list the first robot. If an intact ledger names a later one, the station takes that loading up instead.

A station that stops within those 3 s still needs the same robot. So a vehicle now keeps its unused holds apart from its used ones, 64 of each.

## Test
`test_a_station_that_cannot_commit_keeps_no_parcel_for_one_robot`, `test_files_from_before_a_call_off_give_no_second_pickup` and `test_a_vehicle_keeps_an_unused_hold_however_many_parcels_it_carries_meanwhile` in `tests/runtime/test_held_loadings.py`. The tester's script passes.

## Cost
A row has one more field, and the `Belt` port one more method. A ledger that takes over 3 s to commit costs a parcel one more commit and one more award. The limit doubles each time, so that it is still loaded.

## What was tried and failed
At first the parcel went back on offer at once. On real processes the robot then never left the station ([381](381-a-closed-station-kept-its-robots.md)).

## Attempt to break it
A tester ran 841 tasks through 55 call-offs, with cuts, kills and old disks, and ten rounds with two live copies of a station. Those broke nothing, but aimed stories found bugs 425 to 427.
On slow disks the call-off costs time: with 2 s a sync the first pickup came after 47 and 80 s, against 21 s before, and with 4 s at every station after over 240 s, against 48 s.
