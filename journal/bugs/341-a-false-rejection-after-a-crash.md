# 341. A captured robot's false `Rejected` is believed if the eject station crashed in the drop

This has since been fixed: see [entry 121](../121-no-outcome-on-a-robots-word.md). What follows is from when it was open.

## How it showed
The tester who checked every promise found it, on real processes. The eject station was killed in a drop, and restarted. The robot then said that it had rejected the parcel, which was in the chute. The task ended `carrier_lost`, against S5.

## Cause
After that crash only the carrier knows what came of the drop, and `OverdueTracker.on_voided` believes it.

## Fix
None is possible without breaking another promise. Take two histories. In one the lift failed, and an honest robot rejected the parcel. In the other it went down the chute, and a captured robot says the same.
Every station has the same disk and hears the same in both. Promise 1 allows `unconfirmed` only if the carrier could not speak, so the first must end `carrier_lost`, and then so does the second.
A sensor that remembers what the chute took would tell them apart.

## Test
`test_its_word_does_not_make_a_parcel_lost_that_the_chute_took_as_it_crashed` in `tests/induct/test_false_robot.py`, expected to fail.

## Cost
None.

## What was tried and failed
Nothing was run. Never believing `Rejected` would make every honest robot's case `unconfirmed`, which weakens promise 1.
