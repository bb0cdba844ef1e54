# 33. Status misleads

## How it showed
`skerry status` said "Nothing is wrong" while a retired station's parcel was overdue, and while a station that an old `endpoints.json` lacked was dead. It called a loaded robot at a dead chute idle, and exited with 0 when it listed problems. On a poor radio, living robots are called silent.

## Cause
A station counted only its own ledger's overdue parcels. The client knew only the stations of its file. A robot with no goal was idle, whatever it carried. The exit status said only whether an answer had come.

## Fix
A station counts the overdue parcels of every ledger whose primary it is, in its status and in `skerry_tasks_overdue`. A station in service that the plan has and the file lacks is a problem. A robot that stands with a parcel is `queuing`. The command exits with 1 if it lists a problem.

Living robots are still called silent on a poor radio.

## Test
Two tests each in `tests/induct/test_what_status_is_told.py` and `tests/cli/test_nothing_goes_unsaid.py`, which were expected failures until this fix. `tests/sim/test_status_on_a_poor_radio.py` shows what is left.

## Cost
A script that runs `skerry status` must expect exit status 1.

## What was tried and failed
Nothing new was tried for the poor radio. [Entry 80](../80-robot-status.md) has the two relays that did not help.

## Attempt to break it
A drained station that was `lost` was no problem ([167](167-a-drain-hides-other-trouble.md)). A search of the documents, deploy/, benchmarks/ and audit/ found no use of `skerry status` that exit status 1 breaks.
