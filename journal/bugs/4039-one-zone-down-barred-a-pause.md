# 4039. With one zone down, the fleet could not be paused

## How it showed
It was found by the tester of the operator's tools. On the README's site, with one station and one mirror stopped, a pause and a resume both got 503, while the other belts went on working.

## Cause
An order was saved like a robot's drain, by five stations of six, so that it outlasts two lost disks.

## Fix
The state of a place waits 0.3 s for that quorum, and then makes do with half of the stations. Such a pause skips 64 rounds, so it outranks the resumes that only the silent half knows of.

Letting one station pause the fleet alone was rejected. A client asks the stations in turn, so one that is cut off would take the order, and the others would go on counting time against parcels on robots that stand still.

## Test
`tests/sim/test_pauses_under_faults.py`.

## Cost
With fewer than half of the stations, no pause can be given, although carriers may still drive. If the wire is split in halves and each takes an order, a pause may win over a later resume. Drains still need the full quorum.
