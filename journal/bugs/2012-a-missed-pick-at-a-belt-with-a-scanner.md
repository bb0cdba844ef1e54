# 2012. A task ended `unconfirmed` while a scanner saw its parcel wait

## How it showed
Fuzz seed 800770129. A belt's controller restarted 0.15 s into a pick, and was silent for 60 s. The vehicle finished the pick with nothing aboard, and said `Begun` until the task was given up.

## Cause
It is a case of [1494](1494-a-silent-controller-costs-a-loading.md), with two causes. A restarted controller can't say that the parcel waits, and the belt's scanner was not asked in its place. And a finished pick counted as under way, so the belt could not withdraw the parcel.

## Fix
A scanner answers whenever `is_waiting` can't tell, if the belt also says that the parcel has not passed. `Begun` says when a pick has finished with an empty deck.
If the belt was silent during that pick, and sees the parcel wait, it withdraws the parcel at once and offers it again. The vehicle's word only shortens the wait: the belt still has to see the parcel after the withdrawal.

## Test
`test_a_loading_waits_for_a_controller_that_falls_silent_in_its_pick`.

## Cost
None was seen. A pick that misses while its belt works is not treated so, or a vehicle with a broken gripper would be given parcels for ever. Bug 1494 stays open for belts with no such scanner, which include the Modbus belt.
