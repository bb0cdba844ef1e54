# 1940. A parcel is late before its task is saved (open)

## How it showed
The fuzzer found it, in seed 500918419. A parcel comes onto a first-in, first-out belt 0.3 s after its task is saved, and ends `no_robot` 42 s later, while it stands in line.

## Cause
`BeltHead._note_absences` takes a parcel for absent if only parcels that were saved much later come to the head. It compares their `arrived_at`, which after a restart is recalled from the time at which the row was written.

This row was written at 8 s, and could not be committed until the station was back at 55 s. Tasks that were saved in that same instant seemed 47 s younger, and two of their parcels got ahead of it. In the seed, a jump of the wall clock added 10,000,000 s to that.

## Fix
None yet. Lateness should count from when the belt was first told of the parcel, which no row records. Counting from the station's start would be safe, but would put off the end of each task whose parcel never comes. With the default `give_up_s`, the parcels ahead must take 270 s to leave, and no time over 30 s counts for any one of them.

## Test
`test_a_parcel_is_not_late_before_its_task_is_saved` is expected to fail.

## Cost
None, as nothing has changed.
