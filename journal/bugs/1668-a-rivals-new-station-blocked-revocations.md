# 1668. A station that only one rival had blocked every revocation

## How it showed
The fixer of bug 1665 tried it on real processes, with the rival at an induct or an eject station. `keys revoke --accept rival-plans` always failed to retire the added station.

## Cause
A revocation takes away only what it names. Its draft was one rival's, so it also removed all that the other had added. Stations on different plans can't agree on a retirement.

## Fix
The draft has the nodes and tokens of all the stations' rivals, less what any has revoked. A `plan apply` that fails in this way says to keep the station until the rivals are joined.
Rivals that gave one name to two stations, or the same cells to two LIF tracks, had to be joined by `plan apply` first. A revocation now [takes one of them whole](../4381-revocations-only-grow.md).

## Test
`test_a_revocation_keeps_the_station_and_the_tokens_that_only_one_rival_has`.

## Cost
None.
