# 1107. A late Modbus write handed over the wrong parcel

## How it showed
The tester of the connectors cut a belt's link for 3.6 s, from the write that presented A. The station called A off and presented B. TCP then sent the old write again, and the vehicle that was told to pick B got A.

## Cause
Orders must take effect once and in their order. A command's number only had to differ from the last, so a controller had no rule by which to refuse an old one.

## Fix
The belt's register map is now 21202. A controller accepts a command only if it has the next number and names the controller's present run, which is register 2. So a write is void once any later command has been accepted, or the controller has restarted.
After an unanswered command, and at each start, the driver first sends one that does nothing. Otherwise the answer to a late write could pass for that of a different command with the same number.
A controller with map 21201 gets no command, and the station's fault names it.

## Test
`test_a_write_that_comes_after_its_successor_does_nothing`, `test_the_answer_to_a_late_write_is_not_taken_for_that_of_the_next` and `test_orders_take_effect_in_their_order_whatever_becomes_of_the_writes` in `tests/drivers/test_modbus_commands.py`. The first and the last were seen to fail without the controller's rule, and the second without the command that does nothing.
The tester's case was rerun on real processes, with its controller brought to the new map.

## Cost
Every belt controller's program has to be changed. A write is two registers longer, and a start or a failure costs one more command.

## What was tried and failed
Nothing failed. Resetting the socket was considered, and not built: it recalls no packet that a switch or a gateway already holds.
