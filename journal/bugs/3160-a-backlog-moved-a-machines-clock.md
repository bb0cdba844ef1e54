# 3160. A backlog moved a machine's clock

## How it showed
A run of sixteen halls said that its machines' clocks agreed to within 306 ms, where 2 ms is usual. The checker allows for that error, so it judged the run more leniently.

## Cause
A machine took its offset from the shortest trips of the last 2 to 4 s. One that was short of processors read every datagram late for longer than that. It took half of that delay for an offset, and nudged its clock towards it.

## Fix
A measurement is kept until a better one comes, or one that contradicts it. Its error grows by 0.2 ms a second meanwhile.

## Test
`test_a_backlog_does_not_move_a_machines_clock` in `tests/link_emulator/test_radio_forwarding.py`.
