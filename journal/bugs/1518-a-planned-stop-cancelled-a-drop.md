# 1518. A planned stop in a drop rejected a sound parcel

## How it showed
The tester of the connectors sent SIGTERM half a second into the drop of a vehicle with no load sensor, which forgets a cancelled action. The parcel went to the reject lane.

## Cause
An orderly restart must leave no doubt behind. The fix of [1370](1370-a-planned-stop-cancelled-a-pick.md) kept that for picks alone.

## Fix
SIGTERM waits for any lift that has been ordered.

## Test
`test_sigterm_lets_a_lift_finish_and_no_other_begin`, whose drop fails without the fix.

## Cost
A stop in a drop takes up to `handling_s` and 5 s longer.
