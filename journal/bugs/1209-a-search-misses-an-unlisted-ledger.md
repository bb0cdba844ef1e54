# 1209. The console's search missed a waiting parcel

## How it showed
The tester of the console found it in a browser. With one station of three down and a cancel uncommitted, the search said "None".

## Cause
That ledger could not be listed, and only those of stations that were down were asked for the barcode.

## Fix
Any ledger that has not lately been listed is asked. A parcel's note goes by when that parcel was read.

## Test
`test_a_parcel_is_found_in_a_ledger_that_can_not_be_listed`, in Chromium on a site of real processes. It fails without the fix.

## Cost
One read every 5 s while such a search is on show.
