# 39. One robot's false reports stop an eject station

## How it showed
With one robot's key, 4,096 reports of drops stopped an eject station from unloading, through the robot's revocation and a restart.

## Cause
A label could be as long as a dock message. Its receipt was then too long to send, and was never committed. Robots' reports counted towards the bound on uncommitted receipts, at which unloading stops.

## Fix
- A label's task is bounded where it is decoded.
- Reports have a bound of their own, four for each robot, and don't count towards `ReceiptStore.full`. They leave no entry once the ledger has seen them, and are dropped once the plan lacks their robot.
- A report no longer keeps the true carrier from being answered, and its acknowledgement can't pass for that of another robot's receipt.
- An entry that can't be decoded is deleted, and those after it are still read. So a disk that was jammed is cleared.

## Test
The first five tests of `tests/net/test_stolen_keys.py`. All were seen to fail at 17072dd.

## Cost
A true report that is still uncommitted when its robot is removed from the plan is dropped too. That task reads `unconfirmed` and not `delivered`.

## What was tried and failed
Bounding the label alone was not enough: reports to a ledger that doesn't answer fill the store just as well.

## Attempt to break it
A false report about a lost parcel was repeated 20 times a second for 600 s, and its task still ended. A false `Arrived` keeps it open: bug 102.
