# 390. Permits that a shut chute held made a lost parcel `unconfirmed`

## How it showed
It is what is left of [363](363-a-request-that-was-never-answered.md), and was seen in the code while that was mended. On the fake site a carrier waits at a chute that takes nothing.
The eject station restarts three times with its disk, and gets a permit each time. Then the carrier dies. The task ends `unconfirmed`, which is not false, but promise 1 asks for `carrier_lost`.

## Cause
It was thought to be the row's room for only four incarnations. But rounds of permits have since lifted that limit, and one crash was enough to show it.
The station kept its permit for as long as its gate was not clear, and a permit that is in hand at a crash may have been used.

## Fix
A station whose gate is not clear a second into a robot's turn records the permit as unused. It asks again when the gate is clear, or after 5 s, in case the parcel has been redirected.

A crash with a permit in hand still gives `unconfirmed`, since the station's disk then looks like a backup from just before the unloading.

## Test
`test_unused_permits_of_four_incarnations_cast_no_doubt`. Its chute now says that it is not clear. Without that, it told the same story as `test_a_carriers_word_does_not_account_for_the_eject_stations_earlier_incarnations`, and demanded the opposite.

## Cost
One commit every 5 s for a carrier at a shut gate.

## What was tried and failed
A longer list only moves the bound. The station's own list of its incarnations can't stand in for the row's: an old disk lacks the one that took the parcel, and `carrier_lost` would be false.
