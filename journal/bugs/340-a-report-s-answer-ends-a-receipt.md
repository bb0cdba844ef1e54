# 340. A captured robot turned a receipted delivery into `carrier_lost`

## How it showed
The tester who checked every promise found it, on real processes. While the parcel's induct station was down, the robot unloaded it, said `Rejected` many times, and then named 4,196 parcels that don't exist. The task ended `carrier_lost`.

## Cause
The ledger's answer didn't say what it acknowledged. The eject station took the answer to the robot's report for that to its own receipt, and stopped sending it. The false visits then pushed the receipt out of its store.

## Fix
`ReceiptAck` says whether it answers a robot's word. Such an answer ends no receipt of the station's own.

## Test
`test_the_answer_to_its_report_does_not_pass_for_that_to_the_station_s_receipt` in `tests/induct/test_false_robot.py`, which was seen to fail without the fix. The tester's script passes too.

## Cost
One more field on the wire.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read it, and ran the first tester's script again. Nothing was found.
