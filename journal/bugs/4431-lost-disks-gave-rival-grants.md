# 4431. Lost disks gave rival grants

## How it showed
Its author listed it as a limit, and the reviewer of the design saw that it can be avoided.

## Cause
An owner took a keeper's empty or restored disk for a roll without holders.

## Fix
Such a disk proves nothing, and the whole fleet is called instead ([4430](../4430-one-call-of-the-fleet.md)).

## Test
`test_no_owner_grants_while_a_holder_is_silent_though_every_station_has_lost_its_disk`, tests/grants/test_roll.py and `roll.pml`.

## Cost
A new site creeps at crossings until every robot has answered, or is marked as switched off.
