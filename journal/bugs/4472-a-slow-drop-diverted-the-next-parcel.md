# 4472. A slow, sound drop had the next parcel diverted

## Who found it
The tester of chutes.

## How it showed
A drop was held up for 50 s, and succeeded. The gate was not clear meanwhile, so the chute counted as full after 20 s, and a first-in, first-out belt diverted its head.

## Cause
A gate need not be clear during a drop, but the chute excused only the drop's usual time. The fix of 4471 does not help, since the chute's own count was wrong.

## Fix
A robot says `Lifting` for as long as its lift is late, and the gate now counts as in use while it does.

## Test
`test_a_gate_need_not_be_clear_during_a_slow_drop` in tests/induct/test_chutes_with_faults.py, which was seen to fail without the fix.

## Cost
A gate that jams during a drop is noticed only when the vehicle gives up, after 60 s. A slow drop during which the dock link is also dead still closes the chute.
