# 1104. An evacuated parcel is carried twice

## How it showed

The tester of the operator's tools found it. A submission lay unread in the socket of a paused station. The station was evacuated, and staff moved the parcel, which had no task there. On its return the station saved the submission, and robots fetched the barcode at both belts.

## Cause

No request that was given up may act after an evacuation. But stamps went stale only with a restart, and a bare submission counted as new whenever it was read.

## Fix

A stamp names the ledger's latest evacuation, so all earlier ones are stale once the station has installed it. It can commit nothing before that. Requests that wait in the station are judged when they act, so they are covered too.

For bare submissions the evacuation counts as a refusal of every barcode, for ten minutes. The station knows that it has yet to record that if no page of refusals is newer than the evacuation, so a crash in between changes nothing.

A client that is still repeating a submission makes new requests, which no station can tell from a new parcel's. So the runbook now has those stopped first.

## Test

The last two tests of `tests/induct/test_evacuation.py`: five kinds of silence, with and without a stamp, at the return and half a minute later.

## Cost

For ten minutes after a return, bare submissions and cancels get 428 and need a second round trip. So they do once after the upgrade, at a station that was evacuated and has refused nothing since.

## What was tried and failed

Nothing.
