# 215. Robots disagree while a plan that removes a station spreads

## How it showed
In fuzz seed 300000250 one robot got the plan 2.6 s after the stations, and until then named claimants for the removed station's parcels, which the others had forgotten.
Thirty parked robots on a site with keys disagreed for 8 s.

## Cause
A node forgets a removed station's parcels when it adopts the plan, and a removal also brings a new radio key. The plan took seconds to cross the fleet.

## Fix
That of bug 62, which spreads a plan at once. What is left of 62 in a large hall was not measured for a removal.

## Test
`tests/sim/test_a_station_is_removed.py`, which fails without that fix.

## Cost
None of its own.

## What was tried and failed
Holding and relaying a removed station's records, as for a station of a later plan, did not make the test pass while the plan spread slowly.
