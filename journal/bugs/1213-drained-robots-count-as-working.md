# 1213. The console counted drained robots as working

## How it showed
The tester of the console found it in a browser. With every robot drained it said "Robots 3".

## Cause
The figure left out only those that were down.

## Fix
It leaves out the drained too, and gives their number.

## Test
`test_drained_robots_do_not_count_as_working`, in Chromium on a site of real processes. It fails without the fix.

## Cost
None.
