# 1494. A loading is given up while its belt's controller is silent

## How it showed
The fuzzer found it, in seed 800000047. The controller restarted in a pick, so the vehicle got no parcel, and the task ended `unconfirmed`.

## Cause
A parcel is given up only on evidence. The time in which the belt could not be read counted towards `give_up_s`, and towards the 60 s after which a vehicle gives its lift up.

## Fix
That time is now excused, for up to `standstill_max_s`. The belt tells a late vehicle that shows no load to wait, and it then tries again.

A vehicle may instead finish its pick with nothing aboard. The parcel is then loaded again if [a scanner sees it wait](2012-a-missed-pick-at-a-belt-with-a-scanner.md), or if a person says so with `skerry stand` ([the way back](../2640-numbered-loadings.md)). The controller's own memory is no proof, since it may have missed the pick. If nobody comes within `give_up_s`, the task still ends `unconfirmed`.

## Test
`test_a_pick_that_fails_while_its_belts_controller_is_silent_waits_for_that`. `test_a_loading_waits_for_a_controller_that_falls_silent_in_its_pick` and `test_without_a_scanner_a_person_says_that_the_parcel_is_on_the_belt` show the rest.

## Cost
A vehicle stays in the berth of a silent belt for up to `standstill_max_s` longer.

## What was tried and failed
The checker was first taught to excuse this. The tester of the checks showed that promise 1 has no such exception, so that was undone.
The wait alone does not mend the second test: after a silence of 120 s, its task ends `unconfirmed` at 150 s.

Nor does it help to believe a restarted controller that the parcel waits. With a load sensor the task still ends `unconfirmed`, after a silence of 5 s or of 120 s, since the vehicle says `Begun` for longer than that test's `give_up_s`. With none it ends `no_robot`.
So the pick would also have to be made again under a new name. If the controller had missed the first, that could take the next parcel for this one.
