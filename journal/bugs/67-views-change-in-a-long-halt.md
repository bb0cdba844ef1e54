# 67. Views change in a long halt

## How it showed
In a long emergency stop, with an eject station down, a station took that one's parcels off the auction. The views differed for some milliseconds.

## Cause
Withholding or releasing parcels waits for a robot at the dock, but for 120 s at most, unless the fleet is halted. A station knew of a halt only if a halted robot stood at some dock.

## Fix
It also asks its auctioneer, which hears halted robots' claims and intents on the radio (`Auctioneer.fleet_halted`). Parcels are withheld once there is word of a robot that can drive, or of none at all.

## Test
`test_the_views_of_a_long_frozen_fleet_stay_the_same_while_a_chute_is_down` in `tests/sim/test_agreement.py`, which was an expected failure.

## Cost
A strategy's `Auctioneer` has one more method. One that inherits from it may leave that out.

## What was tried and failed
Nothing failed.

## Attempt to break it
One stopped vehicle near a station kept its withheld parcels off the auction for good. That is [269](269-one-stopped-vehicle-keeps-parcels-withheld.md), and is mended.
