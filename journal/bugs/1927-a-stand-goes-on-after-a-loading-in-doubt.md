# 1927. A stand goes on after a loading in doubt (open)

## How it showed
A tester tried the fix of [1802](1802-a-repeated-pick-gets-the-next-parcel.md) on real processes. A vehicle with no load sensor failed one pick at a first-in, first-out stand with no controller, and the task ended `unconfirmed` with its parcel still there. Each later pick got the parcel before its own, and read `delivered`. A power cut of a vehicle and its robot in a pick did the same.

## Cause
The station goes on as if a person had taken that parcel off. The marks of 1802 come only from a pick that is repeated.

## Fix
None has been tried, for lack of time. The station could mark the tasks behind such a loading too. But those marks could not end when its list runs empty, since the stand then still holds a parcel. It would have to stop until a person has looked, as for [1920](1920-a-stand-that-has-lost-a-parcel-goes-on.md).

## Test
`test_a_parcel_that_a_loading_in_doubt_leaves_on_the_stand_is_not_taken_for_the_next` is expected to fail.

## Cost
None, as nothing has changed.
