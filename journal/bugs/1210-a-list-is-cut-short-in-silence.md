# 1210. The console's search showed six parcels, and no word of more

## How it showed
The tester of the console found it in a browser. Over ten waited for the chute that was searched for.

## Cause
The server cut every list short without saying so.

## Fix
A search lists up to 200, and the page gives their number. Every list that reaches that limit says "200 or more".

## Test
`test_a_search_for_a_chute_lists_all_its_parcels`, in Chromium on a site of real processes. It fails without the fix.

## Cost
Longer answers to wide searches.
