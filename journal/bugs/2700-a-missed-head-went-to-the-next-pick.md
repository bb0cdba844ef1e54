# 2700. A parcel that a pick had missed went to the next pick, and down the wrong chute

## How it showed
Fuzz seed 867301028 broke promises 1, 2 and 8. Its first-in, first-out belt had sensors and a diverter, but no scanner at its head. Its controller restarted during a pick by a vehicle with no load sensor, so the vehicle lifted nothing. The station was down then, and lost its belt's file.
The next pick, for another task, got the first parcel and dropped it at the other task's chute. With a load sensor on that vehicle, its task could have read `delivered`.

## Cause
Without a head scanner, only the order shows which parcel a pick gets. The station diverted a parcel that may have been missed only if its loading was still in doubt when its row was settled. Two paths left that out:

- The carrier reached its chute while the station was down, and the mirrors marked the row as picked. With an empty file, the station then knew of no loading. This was the seed's path.
- The belt's sensors could tell nothing of the parcel, so the vehicle's word ended the loading. This needs no crash of the station.

## Fix
After any pick that no sensor has shown, such a belt is told to divert that parcel before the next is presented (`Belt.divert_if_missed`). The station does so when a loading ends, when a picked row changes, and at a start for the last row that was picked.
A controller has to keep its parcels through a restart, and do nothing to one that has left. So the parcel is gone after that order, whatever the pick did. A cancellation on such a belt rests on the same rule. The task of a missed parcel ends `unconfirmed`, since no sensor sees it at its chute.

The other design was to treat the belt as a blind stand after such a pick. That holds the belt until the delivery, and needs a person after each miss, though the belt can take the parcel off by itself. It was not built.

## Test
`test_a_head_that_an_unseen_pick_has_missed_is_not_given_to_the_next` has both paths.

## Cost
A pick that a sensor has shown costs nothing more. Any other costs a few commands that do nothing, since the order is repeated as its row changes.
