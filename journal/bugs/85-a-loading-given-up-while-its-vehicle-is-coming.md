# 85. A loading was given up while its vehicle was coming back for it

## How it showed
In five of the first 200 fuzz seeds with the shipped drivers, a task ended `unconfirmed` although its parcel was on the belt and its vehicle had no fault. In the four that were read, the ledger
could not commit for a while after the vehicle had agreed. In one the vehicle picked the parcel up a second after the outcome.

## Cause
An ordered loading stays with its vehicle. If the hold lapses first, the robot goes on to other work, and comes back once it is empty. All that time counted towards `give_up_s`.

## Fix
A vehicle that is fit to lift says with its "not moved" that it will come. The belt then reports the loading as `PUT_OFF`, and that time counts like an emergency stop: not at all, up to `standstill_max_s`.

## Test
`test_a_loading_is_not_given_up_while_its_vehicle_says_that_it_will_come_back` in `tests/runtime/test_transfers.py`, and the one after it for the bound.

## Cost
A captured robot can put off the outcome of a parcel that it agreed to load by 30 minutes, as it could already by reporting an emergency stop. `Ended` has one more field.

## What was tried and failed
Nothing.

## Attempt to break it
The time in which the vehicle picked another parcel still counted: see [237](237-a-pick-counts-against-another-loading.md).
