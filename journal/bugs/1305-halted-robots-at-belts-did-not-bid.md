# 1305. Robots that were halted at a belt did not bid

## How it showed
A benchmark of merge.toml found it: parcels stayed unclaimed for a whole emergency stop, and allocation p99 was 111 s.

## Cause
A vehicle that is halted at a belt says that it can't lift, and the robot took that for a fault.

## Fix
It bids like any halted robot, and its station still doesn't count it as supply. The fix comes from [the work that CI refused](../470-taking-over-refused-work.md).

## Test
`tests/sim/test_halted_at_a_belt.py`.

## Cost
None.
