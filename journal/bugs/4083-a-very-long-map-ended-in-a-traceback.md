# 4083. A very long map ended in a traceback

## How it showed
The tester of limits gave `skerry init` a map of 3 by 70,000 cells. One of 5,000 by 5,000 ran out of memory later.

## Cause
Distances have 16 bits, and only the size of a map's file had a limit.

## Fix
A way of 65,535 cells is refused where it is counted, and a map of over four million cells by its header.

## Test
`test_a_map_that_is_too_large_is_refused`.

## Cost
A map can be at most 2 km square, at a metre a cell.
