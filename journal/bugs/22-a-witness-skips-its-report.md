# 22. A carrier under 10% skips the trip with its report

## How it showed
An eject station crashed as it took a parcel, and was back just after the carrier had left. With 7% charge the carrier went to top up, and the task read `unconfirmed`. With 50% it read `delivered`.

## Cause
`ReportTrip` kept 10% of the battery in hand. The guard loads a robot that has 1.9% in hand. So a robot that was fit for work was not fit for the trip that its work may need.

## Fix
The battery's `allowance` and `reserve` are defined once, in `model/equipment.py`. The guard asks for the allowance. `robot/spare_charge.py` lets the trip spend all of it but the reserve, which is 20 s of driving.

## Test
`test_a_witness_that_passed_the_guard_can_afford_the_trip_with_its_report` in `tests/sim/test_waiting_carriers.py`, with 7% and with 2.7%. Both were seen to fail at 17072dd.

## Cost
A witness may reach its charger with less in hand than before, so a long queue there is likelier to run it flat.

## What was tried and failed
A reserve of 3% mends the case of 7%, but is still above the guard, so it was not used. A robot that would not reach a charger after the trip still charges first.

## Attempt to break it
Only read, and run with the cases of bug 104. Nothing was found.
