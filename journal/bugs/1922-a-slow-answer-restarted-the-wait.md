# 1922. A vehicle that answered slowly never dropped

## How it showed
A tester ran a vehicle that lists each `stateRequest`, but only after over 3 s. It stood at its chute for good. The fix of [1654](1654-the-wait-for-a-sensor-runs-out-unheard.md) had caused that.

## Cause
Such a vehicle counts as silent after each request. That began its stand at the chute anew, so no answer was ever late enough in it.

## Fix
Silence is no reading, but nor is it a move. The stand goes on if the vehicle is heard again at rest on the same cell.

## Test
`test_a_vehicle_that_is_slow_to_answer_still_drops` fails without the fix.

## Cost
None.
