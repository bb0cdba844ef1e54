# 2981. A restart forgot that a parcel may be in a chute

## How it showed
In the audit's story `bundles-with-mishaps`, a VDA 5050 vehicle dropped from the wrong position and stopped. Staff restarted it, as the manual says.
The parcel that lay in the chute ended `carrier_lost`, which tells staff that it is on the robot, in a reject lane or on the floor. It should have ended `unconfirmed`.

## Cause
Such a parcel [keeps its label with a doubt](../2800-several-load-positions.md), so that its own chute tells the ledger. This vehicle can't drive there until it is restarted.
The restart makes the robot distrust its deck a second time, and no drop is under way by then, so that label was forgotten like any other.

## Fix
`deck_checks` keeps a position whose parcel has vanished and is already in that doubt. Such a label can deliver nothing. The check runs only when a deck is distrusted, so a step costs no more.
If the robot is lost before it reaches that parcel's chute, the ledger goes by the parcel's companions. It says `unconfirmed` if one of them may have used a permit, and has not been delivered.

## Test
`test_a_parcel_that_may_be_in_a_chute_keeps_its_doubt_through_a_restart` in `tests/vehicles/test_load_positions.py`, and the audit's story `drops-from-the-wrong-position`.
`test_a_lost_robots_parcels_are_unconfirmed_if_a_drop_may_have_taken_the_wrong_one` holds the ledger's part.
