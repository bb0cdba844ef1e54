# 2260. The checker stalled on a station that could never start

## How it showed
Fuzz seed 214 was not judged in ten minutes. Its operator never adds the last station to the plan, so that station's start failed 703 times.

## Cause
The checker worked out a wait for the eject stations from each of those starts, and each wait went through all the others.

## Fix
A start that fails at once is no start, since the station is away at that time anyway. The checker also finds a node's state at a given time by bisection.

## Test
The seed is in the fixed sample of `tests/fuzz/test_backup_operator.py`. It now takes a minute, nearly all of it in the simulation.
