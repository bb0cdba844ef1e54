# 2730. A belt that had been blocked waited for a robot that was off

## How it showed
A body stood on a belt's berth for 100 s. The belt's oldest parcel required `oversize`, and the only such robot was then switched off. Ten minutes after the floor was clear, four ordinary parcels still waited while two robots had no work, and `skerry status` still said that the berth was blocked. This came with the fix of [2052](2052-a-blocked-berth-starves-other-belts.md), and was never released.

## Cause
A blocked station listed and advertised only its oldest parcel, and only a loading ends a blockage. No running robot could take that parcel, so none came.

## Fix
A blocked station lists and advertises the oldest parcel of each set of requirements. Any robot that can take one of its parcels therefore has a reason to try the belt.

## Test
`tests/sim/test_a_fault_stays_where_it_is.py` has that story. No ordinary parcel was loaded, and now all four are.

## Cost
A blocked belt keeps one robot for each set of requirements on it.
