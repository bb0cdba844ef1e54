# 3521. A lone carrier takes its chute for crowded

## How it showed
Fuzz seed 500742459 has one robot, and still broke promise 7. Two metres from its free chute, it turned away to ask at another, waited, and came back a minute later.

## Cause
A navigator says that it queues as soon as its vehicle holds a cell of the line. `Crowds.finds_no_place` looked only at the cell that the vehicle was on. A vehicle that accelerates slowly reports while it is still outside, so it seemed to queue with no place. It then told every other carrier that the chute was crowded.

## Fix
A cell of the bay that the vehicle holds counts as a place.

## Test
`test_a_slow_carrier_that_is_alone_finds_no_crowd`. Without the fix, its robot leaves both of its chutes to ask the way.

## Cost
None. In that file's rush of 22 quicker carriers, none of the six reports of a crowd was of this kind.
