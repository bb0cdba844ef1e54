# 4058. Parcels with requirements overtook all others without bound

## Who found it
The tester of the core.

## How it showed
A plain parcel stayed on its belt while a stream of `oversize` ones was loaded, even with priority 9, and at last ended `no_robot`.

## Cause
`next_pickup` gave a robot that had come for a parcel with requirements such a parcel, whatever the ranks.

## Fix
Such a parcel leads by at most 40 s of rank, which is the bound that tours have. It has no lead if every robot meets its requirements.

## Test
`test_but_a_requirement_leads_only_a_little_and_only_if_some_robot_lacks_it` in `tests/auction/test_requirements.py`.

## Cost
On a belt with a long backlog, a capable robot may leave with a plain parcel, and another then has to come.
