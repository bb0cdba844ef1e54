# 1208. Pause hid that the console's news was old

## How it showed
The tester of the console found it in a browser. A paused page said "parcels as they are now" after the console had died. It also froze the problems and the Drain button.

## Cause
The page had one frame, for both the floor on show and the present.

## Fix
It keeps the latest frame too. The age of the news, the lists and the buttons go by that.

## Test
`test_a_pause_stops_only_the_floor`, in Chromium on a site of real processes. It fails without the fix.

## Cost
A paused page fetches two frames a second, and not one.
