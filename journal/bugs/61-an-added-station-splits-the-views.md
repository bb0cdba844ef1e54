# 61. Adding a station split the views

## How it showed
While a plan that added eject stations spread, promises 3 and 4 broke in 6 seeds of 8.

## Cause
A node dropped every record that named a station which its plan lacked, and so passed none on.

## Fix
It holds and relays them: for any eject station, and for the next 32 induct stations. Nobody bids at an induct station that their plan lacks. Such records are forgotten when the radio's key changes, since no station would overrule a forged one.
Two fuzz seeds that change the induct stations also needed the faster spreading of [bug 62](62-a-new-radio-key-splits-the-views.md).

## Test
`test_the_fleet_agrees_while_a_plan_that_adds_stations_spreads`, which was expected to fail before, and the last test of `tests/auction/test_revocation.py` for the bound.

## Cost
A captured robot can fill the tables of 32 more belts, until it is revoked. For the stations beyond those, a plan that adds more than 32 at once still has to spread first.

## What was tried and failed
Nothing failed.

## Attempt to break it
On a site of real processes, a robot's key forged some 7,000 records for stations that exist and that don't, with extreme fields. No node stopped, and after the revocation every parcel was delivered.
