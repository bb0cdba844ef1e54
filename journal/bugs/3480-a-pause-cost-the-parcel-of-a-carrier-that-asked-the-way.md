# 3480. A pause cost the parcel of a carrier that had gone to ask the way

It came with the fix of bug 3201, and was never released.

## How it showed
A chute 8 m from its belt restarted, and its carrier set off for the task's other chute, 60 m further on. The first chute came back. Then an aisle on that way was paused, and the carrier heard so from a second robot, which drove back.
The carrier stood where no station heard it. Within five minutes its task ended `carrier_lost`, and after the resume the parcel went to a reject lane.

## Cause
A ledger learns that a carrier has gone to ask the way only when it gets there. The lease allowed for that trip, but the reach of a pause went by the way from the belt to the chute alone.

## Fix
Once a carrier is overdue, its trip counts as going on to the farthest chute at which it may ask. The lease works that out then, also while a pause holds it. Otherwise a hold that had begun during the chute's silence would lapse after `standstill_max_s`, with the pause still in force.

## Test
`test_a_carrier_that_a_pause_stops_on_its_way_to_ask_at_another_chute_is_waited_for`.

## Cost
Where a task's chutes are far apart, a dead carrier's task stays open during the pause of more places.
