# 1145. A belt controller within its documented second loaded nothing

## How it showed
The tester of the connectors gave a controller 0.7 s for each command. The parcel was presented and called off 30 times in 90 s.

## Cause
Each question about the parcel was a command too, so a lift needed three within the station's 2 s. A presentation could also wait behind any number of admissions, and each call-off added two more orders to that queue.

## Fix
The controller keeps the presented parcel's place in register 57, so a question takes no command. For every driver, hardware is not clear while orders wait. A loading therefore needs one command.

## Test
`test_a_belt_that_is_clear_is_ready_after_one_command_however_slow` in `tests/drivers/test_modbus_commands.py`, which was seen to fail when questions are commands.

## Cost
A loading waits for the admissions before it, as its presentation did. A parcel takes three commands in all, where each reading in its lift took two more.

## What was tried and failed
Nothing failed.
