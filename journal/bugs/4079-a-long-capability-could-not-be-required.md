# 4079. A long capability could not be required

## How it showed
The tester of the records gave a robot `hazardous-material`. Every task that required it got 422.

## Cause
A robot's capability could have 20 characters, and a task's requirement 16.

## Fix
Both limits come from one constant, which is 20. The largest row still fits a message.

## Test
`test_a_task_can_require_the_longest_name_that_a_robot_can_be_given`, and `test_the_largest_messages_fit`.

## Cost
None.
