# 200. An induct station that keeps restarting ends no task

## How it showed
It was found by listing the waits for docs/bounds.md. On the fake site, a lost parcel had no outcome after 27 times `give_up_s`, while its induct station restarted a little more often than that.

## Cause
A sequencer keeps its timers in memory, and has no clock that it could trust across a restart.

## Fix
None: this is open. The tasks end once the station runs for long enough, or is retired.

## Test
`test_a_lost_parcel_gets_an_outcome_though_its_induct_station_keeps_restarting`, an expected failure.

## Cost
None.

## What was tried and failed
Nothing was run. The wall clock may jump, and a count of epochs would give up sound carriers after a quick series of restarts. A mend has to write the time that each task has waited into its row.
