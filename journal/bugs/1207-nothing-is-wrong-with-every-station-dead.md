# 1207. The console said that nothing was wrong while every station was dead

## How it showed
The tester of the console found it in a browser. A console that started then showed a green "Nothing".

## Cause
The style sheet took any empty list for good news.

## Fix
An empty list says "Unknown", unless the news is under 10 s old. Lists of parcels also need every ledger to have been read.

## Test
`test_nothing_is_called_sound_while_no_station_has_answered`, in Chromium on a site of real processes. It fails without the fix.

## Cost
None.
