# 1345. No restart while a zone was down

## How it showed
The tester of the operator's tools killed one of three zones on a site of nine, and restarted a station in another. It answered 503 until the zone was back.

## Cause
A start confirmed its plan with as many witnesses as a vote takes, which is over two thirds of a site of nine or more. All the eject stations together counted for one.

## Fix
Most of the other induct stations and most of the eject stations are now always enough. Up to eight stations nothing changes. The checker's own copy of the rule demands the same.

A revocation is done only once every induct station and most eject stations have it. All of those witnesses would have to go back to old plan files.

## Test
`test_a_station_confirms_its_plan_while_a_third_of_the_site_is_down` in `tests/induct/test_restarts_in_an_outage.py`, and the sizes in `tests/induct/test_plan_confirmation.py`.

## Cost
A revocation that is not done, since it has reached only a bare majority of the induct stations and half of the eject stations at most, now outlasts fewer restored stations on a large site: as few as on a site of seven or eight.
Three of seven are still too many to be down.

## What was tried and failed
Nothing failed. Lowering the count for induct stations alone was rejected, since votes on plans share it.
