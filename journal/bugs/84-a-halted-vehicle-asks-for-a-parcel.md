# 84. A vehicle that was halted in a berth kept changing the views

## How it showed
Two of the first hundred fuzz seeds with the shipped drivers broke promise 3: in a long emergency stop, a parcel's claim was dropped and made again every few seconds.

## Cause
A halted vehicle agrees to no loading, but its robot went on saying `Ready`. So the station awarded it the parcel, was refused, and offered the parcel anew, again and again.
The emulator's vehicles can be loaded during a stop, so no scenario showed it.

## Fix
An empty vehicle that is halted on an induct station's cell reports that it can't lift, and its robot stops asking (`drivers/vehicle_on_chassis.py`).

## Test
`test_a_vehicle_that_is_halted_in_a_berth_does_not_make_the_station_offer_a_parcel_anew` in `tests/runtime/test_transfers.py`.

## Cost
Such a robot claims nothing until the stop ends.

## What was tried and failed
Nothing.

## Attempt to break it
The vehicle was halted at each moment of a loading, with and without a sensor and a restart of its robot. No parcel was offered anew, and all were delivered.
