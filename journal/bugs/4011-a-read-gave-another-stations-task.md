# 4011. A read gave another station's task

## How it showed
The tester of the records had a tote refused with 429 at one station. A read there said `delivered`, which was the tote's earlier task at another station.

## Cause
A read that named no `induct` and found nothing went on to every ledger that the station mirrors.

## Fix
That search is deleted. A read is about the station's own tasks unless it names another, as the manual has always said. A station with no belt answers 422 to a read that names none.

## Test
`a_station_that_never_returns` in `tests/runtime/test_api.py`. The test of bug 1542 only ranked the answers of that search, and went with it.

## Cost
A program that relied on the search has to add `induct=`. A 404 now takes one read, where it took up to seven.
