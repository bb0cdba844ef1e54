# 3002. The simulations of `skerry size` outlived it

## How it showed
After a SIGTERM to the command, its workers went on simulating, each on a core of its own.

## Cause
The command ended its workers in a `finally` block, which runs for Ctrl-C but not for other signals.

## Fix
Each worker asks the kernel for SIGKILL when its parent dies, as every other child of a command does (`runtime/forking.py`).

## Test
`test_no_simulation_outlives_the_command` in `tests/sizing/test_size_command.py`.

## Cost
None.
