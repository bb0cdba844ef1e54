# 1152. A restarted carrier forgot that it must charge

## How it showed
The tester of the floor restarted a carrier as it plugged in with its parcel aboard. It left for its chute, and ran flat.

## Cause
Its new chute was on its disk, and its need to charge was not. Only a chute's directions ever worked that out.

## Fix
The need is stored with the chute. A robot that starts with a parcel also charges first if it could not get back from its chute, whatever its disk says.

## Test
The last two tests of `tests/sim/test_carriers_at_full_chutes.py`.

## Cost
Two more writes to the robot's disk for each such charge.

## What was tried and failed
Nothing failed. Working the need out afresh at each start was not built: a robot that was half charged would leave too soon.
