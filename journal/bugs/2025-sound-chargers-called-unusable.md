# 2025. Solid robots call sound chargers unusable, and run flat (fixed)

## How it showed
Four solid robots shared two chargers in dead ends, with no fault and a battery of 900 s. In each of four seeds a robot ran flat within 2,000 s, and a charger was called unusable 20 to 26 times. Ghosts had neither.

## Cause
A robot that waits for a charger which no intent claims takes it to be held by a dead robot, and the fleet then avoids it for ten minutes. A ghost waits only at a charger that is taken.
A solid robot also waits in the queue before a dead end, and rests elsewhere between its tries, and there it knows nothing of the charger. A solid robot also needs some seconds to leave a charger, after its intent has named its next goal.

## Fix
A solid robot calls a charger unusable only while it sees a vehicle on it, and no recent intent sets out from that cell. The navigator reports the wait as soon as the vehicle sees that, since a robot in a dead end backs out at once.
Seeds 1 to 4 of that site now have no such call and no flat robot.

## Test
`tests/sim/test_solid_chargers.py` has sound chargers, and one with a dead robot, in dead ends and on open floor.

## Cost
A waiting solid robot reviews its plan once more when the charger comes into sight.
