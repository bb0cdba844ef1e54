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

## The rest: snapshots of the keepers
The tester of vehicles showed that the owner's own disk could tell a snapshot of three keepers from a power cut. An owner now grants only once its own disk has the listing too. When it has to go by the keepers' disks, it adds its own record to theirs. If it has none, it waits for the call of the fleet.

The record has the key and the form of a keeper's, and the same `Keeper` writes it. So no format and no message has changed, and 0.5.0 opens that disk.

The tests are `test_an_owner_knows_its_holders_though_its_keepers_have_gone_back_to_snapshots`, the three after it, and `roll.pml` with `OWN_DISK`. An owner whose disk is full or hangs now lists no further robot, and those creep.

If the owner's disk and all others that had the listing go back together, every disk is as it was before the grant. `test_snapshots_of_the_owner_and_three_keepers_look_like_a_power_cut_before_which_nothing_was_granted` has both histories. Only a call of the whole fleet after every power cut would close that.
