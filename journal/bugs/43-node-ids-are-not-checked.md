# 43. Node ids in messages are not checked

## How it showed
With an eject station's key, an acknowledgement that named robot 65,536 ended every induct station. With a robot's key, 400,000 reports about invented ledgers grew a station's memory without bound.

## Cause
A node id was decoded as any integer, and `Placement` remembers each owner that it is asked about.

## Fix
`NodeId` is decoded as 0 to 65,535 in every message. An induct station passes on only reports about ledgers that its plan knows. What only an induct station may say is no longer taken from an eject station:
an acknowledgement of a receipt, a question about generations, and at the dock a token or a drain. That last one would have outlasted the key.

## Test
The last three tests of `tests/net/test_stolen_keys.py`, one of which sends an induct station random messages under an eject station's key. All were seen to fail at 17072dd.

## Cost
None known. The messages' format is unchanged.

## What was tried and failed
Nothing.

## Attempt to break it
1,900 `Ready` messages with random changes to their auction records and status stopped no station. An eject station's key could still stop any node (bug 100), and block permits and clients (bug 101).
