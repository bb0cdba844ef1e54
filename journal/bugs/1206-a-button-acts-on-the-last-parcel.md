# 1206. The console's buttons acted on the parcel before

## How it showed
The tester of the console found it in a browser. While a search for another barcode waited for a dead station, Cancel and Redirect still meant the last parcel.

## Cause
The page changed what it showed only when an answer came.

## Fix
What was on show goes, with its buttons, as soon as the visitor asks for something else. A late answer to Enter is dropped if the text has changed.

## Test
`test_the_buttons_of_a_parcel_go_as_soon_as_another_is_asked_for`, in Chromium on a site of real processes. It fails without the fix.

## Cost
None.
