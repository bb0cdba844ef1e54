# 1342. A drain was undone long after its request had got 503

## How it showed
The tester of the operator's tools filled a station's disk, and asked it to undo a robot's drain. Room was made 40 s later, and the robot was then loaded. A cut at that moment did the same.

## Cause
Such a request must do nothing later than 5 s after it was sent. The station noted the new state first, and whatever a station has noted spreads with no deadline.

## Fix
A station offers the new state to the others, and keeps it only once one of them has. The offer lapses with the request, by each receiver's own clock, which their replies now carry.
A state still spreads late if every station that took it in time is cut off or stalled before it has told anybody. On a site of two that is one station. No exchange of messages avoids that, since whoever decides can fail just afterwards. A later request that succeeds outranks such a state.

## Test
`tests/induct/test_late_drains.py`, whose four cases were seen to fail without the fix.

## Cost
One more round trip for each drain or its undoing, and nine bytes in each message that shares a service state.

## What was tried and failed
Retirements were not examined. Two more designs were weighed for what is left. Each only moves the late effect.

- The asked station was made to retract its offer when it gives up. That was built, and undone. It may be the one that is cut off, after all the others have taken the state, and its retraction then acts when it returns.
  Sites of two and six were cut at each of the first 9 ms of a drain and of an undoing, which gave 42 answers of 503 in 72 runs. A state changed at the heal in 6 of them without the retraction, and in 18 with it.
  The marked test passed with it, because it watched only the asked station. It now watches both.
- This was not built: the others could hold the offer without effect until the asked station has decided. A 503 would then be final. But if that station dies just as it decides, the state acts at its next start. On a site of six, that takes one fault where it now takes several.
