# 1533. A parcel was given up behind a slow line of later ones

## How it showed
The tester of the promises put a parcel on a first-in, first-out belt 35 s late, behind ten that were saved just then. The line took over 270 s, and the parcel ended `no_robot` two places from the head.

## Cause
A parcel is given up only on evidence. The fix of [1163](1163-a-parcel-that-never-comes-never-ends.md) counted the time in which later parcels came by, which says how slow the line is and not how late the parcel is.

## Fix
It also takes a head that was saved `give_up_s` after the parcel, or one that is still empty then. Either shows that the parcel had not come.

## Test
`test_a_parcel_is_not_given_up_behind_a_slow_line_of_later_ones`, which fails without the fix.

## Cost
A task whose parcel never comes may end later, by the time that a parcel spends in the line.

## What was tried and failed
The first fix left out a parcel that an empty head had already marked as missing, so the tester's script still failed.
