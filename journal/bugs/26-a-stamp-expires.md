# 26. A stamp expires

## How it showed

A drain or a retirement was given up at one station, and another station answered a later request. The late copy then took effect at the first.

## Cause

A stamp orders requests at one station only. The first station heard nothing of a refused retirement, nor of anything behind a cut.

## Fix

A stamp holds its station's time. For a robot's drain and for a retirement it expires after 2.5 s, and the request then has 2 s in which to act, whatever `answer_s` is. After an error that is not the station's own answer, the client lets 5 s pass from when it sent the request. No two clocks are compared.

## Test

`tests/induct/test_late_copies_across_stations.py` and `tests/client/test_early_errors.py`.

## Cost

These requests mostly take a second round trip, and fail over a link whose round trip takes 2.5 s. An early error costs up to 5 s. A client of one's own has to wait likewise.

## What was tried and failed

Nothing failed. Stamps for tasks don't expire, since only one station changes a task.

## Attempt to break it

`tests/client/test_early_errors.py` fails without the client's wait. A retirement that is granted in time can still become known late: bug 143.
