# 1940. A parcel is late before its task is saved

## How it showed
The fuzzer found it, in seed 500918419. A parcel comes onto a first-in, first-out belt 0.3 s after its task is saved, and ends `no_robot` 42 s later, while it stands in line.

## Cause
`BeltHead._note_absences` takes a parcel for absent if only parcels that were saved much later come to the head. It compares their `arrived_at`, which after a restart is recalled from the time at which the row was written.

This row was written at 8 s, and could not be committed until the station was back at 55 s. Tasks that were saved in that same instant seemed 47 s younger, and two of their parcels got ahead of it. In the seed, a jump of the wall clock added 10,000,000 s to that.

## Fix
The station no longer compares how much later other parcels were saved. A parcel is missing while the head has been empty for 30 s, or once more later parcels have come by in a row than the belt can hold.

## Test
`test_a_parcel_is_not_late_before_its_task_is_saved`.

## Cost
On a busy belt, a parcel that never comes keeps its place until 17 others have passed it, and for `give_up_s` more.

## What was tried and failed
We first planned to delete the rule with nothing in its place. Each parcel that never comes would then keep one of a busy belt's 16 places for 90 minutes, so that was dropped on paper.
