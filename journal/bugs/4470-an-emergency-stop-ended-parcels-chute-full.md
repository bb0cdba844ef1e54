# 4470. An emergency stop that shut the gates ended parcels `chute_full`

## Who found it
The tester of chutes.

## How it showed
A hall's stop halted both vehicles and shut every gate. A first-in, first-out belt diverted its four parcels during a stop of 70 s. Any other belt gave its parcels up after `chute_full_s`, or as soon as such a long stop had ended, and so did the carriers.

## Cause
The fix of [4052](4052-a-gate-that-was-not-clear-held-every-robot.md) excused a stop in only one of four places that give a parcel up, and only while a halted robot stood at a dock. The chute went on counting meanwhile.

## Fix
`ChuteStates._counted_s` counts a chute's fault from the end of the last stop, whether a dock or a status report told of it. All four places go by that, and the special case is gone. A pause of the fleet counts as a stop. So does the time before the induct station's start, since it has forgotten any stop.

## Test
`test_a_gate_s_time_counts_only_from_the_end_of_an_emergency_stop` and `test_an_emergency_stop_puts_that_diversion_off_by_no_more_than_its_limit` in tests/induct/test_chutes_with_faults.py. Both were seen to fail without the fix.

## Cost
A report does not show whose stop it is. So while even one vehicle is stopped, a head waits for a jammed gate, for up to `standstill_max_s` longer. A restart of the induct station begins that wait anew, within the same limit.

## What else was weighed
The eject station could have stopped its own count, but it hears only the robots at its dock.
