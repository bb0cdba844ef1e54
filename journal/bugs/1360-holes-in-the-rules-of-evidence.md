# 1360 to 1365. Holes in the new rules of evidence

The tester of the hardware found these in the fixes of [1101](1101-a-parcel-that-has-not-come-is-lifted.md) and [1150](1150-a-drop-that-was-never-ordered-is-in-doubt.md).

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 1360 | An absent parcel read `delivered` after its belt's controller restarted. | The belt then said "unknown", which counted as having no sensor. | An absence stands until the parcel is seen. The station keeps that in memory only. |
| 1361 | A missed pick read `delivered` at a belt with only `is_waiting`, whose driver failed for a second. | The same: a belt that could not be read counted as blind. | Once a belt has seen a parcel wait, only its sensor ends that. |
| 1362 | Four absent parcels of high priority kept a present one from being loaded. | One of them had always rested for long enough. | After each try, all absent parcels rest for 3 s. |
| 1363 | A chute whose `open` takes over 3 s took nothing. | The gate was closed again after 3 s. | It stays open for its parcel for a minute, unless another carrier needs it. |
| 1364 | A belt whose `open` moves the parcel from under its scanner loaded nothing. | A scan that lacked the parcel counted as its absence. | It counts as "can't tell". |
| 1365 | A good parcel was rejected at a belt whose scanner and sensor lag by 3 s. | A scan refuted a pick after 2 s, though a sensor may take 10 s. | A scan gets those 10 s. |

## Test
Each has one in `tests/transfer/test_evidence.py`, under its number.

## Cost
One small entry for each parcel on a belt.

## What was tried and failed
Nothing failed.
