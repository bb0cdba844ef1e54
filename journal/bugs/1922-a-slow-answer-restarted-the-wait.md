# 1922. A vehicle that answered slowly never dropped

## How it showed
A tester ran a vehicle that lists each `stateRequest`, but only after over 3 s. It stood at its chute for good. The fix of [1654](1654-the-wait-for-a-sensor-runs-out-unheard.md) had caused that.

## Cause
Such a vehicle counts as silent after each request. That began its stand at the chute anew, so no answer was ever late enough in it.

## Fix
Silence is no reading, but nor is it a move. The stand goes on if the vehicle is heard again at rest on the same cell.
That earlier fix also made a vehicle that ignores `stateRequest` wait 30 s for each drop. It now gets one `factsheetRequest`, since it has to report any action that it lists, and waits 5 s.

## Test
`test_a_vehicle_that_is_slow_to_answer_still_drops` and `test_one_that_ignores_requests_for_its_state_is_given_an_event_to_report` fail without the fix.

## Cost
None.
