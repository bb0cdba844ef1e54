# 168. SIGTERM spares a container's first process

## How it showed
An eject station that was process 1 of its namespace still ran 8 s after SIGTERM.

## Cause
The handler takes itself away and raises the signal again, and the kernel drops a signal that process 1 does not handle.

## Fix
If the process outlives the signal, it exits with 143.

## Test
`test_sigterm_stops_a_containers_first_process` in `tests/runtime/test_vehicle_on_chassis.py`.

## Cost
None.

## What was tried and failed
Nothing.

## Attempt to break it
The change was only read, and nothing was run against it. The reading found nothing.

## On real processes
An eject station that was process 1 of its namespace exited with 143 at SIGTERM.
