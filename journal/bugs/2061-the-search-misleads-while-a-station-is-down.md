# 2061. The console's search misleads while a station is down

## How it showed
Rows showed old states with no mark, and a search took 1.5 to 6.5 s. Enter on `X-1`, which did not exist, opened `X-10` with live buttons.

## Cause
Only an opened parcel had the note on its age. Each search waited for a lookup at the replicas of every station that was down, even if those had already streamed all its tasks. Enter opened the first row, whatever it was.

## Fix
A stale row says "old news". The lookup runs only for ledgers that are unread, and in the background, since the page searches again every 0.7 s. Enter opens only a parcel with exactly that barcode.

## Tests
`test_a_parcel_that_nobody_answers_for_is_marked_in_the_list` and `test_enter_opens_only_the_very_barcode`. No test times the search.
