# 54. A task that no robot fetches waits for ever

## How it showed
Fuzz seeds 31014909 and 31017434 left tasks open. In both, a robot is dead on the only charger, and the living ones wait behind it. And a parcel that was taken off a belt by hand blocked those behind it.

## Cause
No timer ran for a parcel on the belt, and the belt was scanned only at a start and for a new parcel. A new parcel that the scan lacked was even taken for picked up.

## Fix
Each parcel has a wait, which only a pickup ahead of it renews, and at its end the task is [`no_robot`](../3101-the-ledger-in-full.md#a-parcel-that-no-robot-fetches). So it also covers a jammed belt, and a parcel that is always passed over.
An emergency stop, or a robot in sight, counts towards a second and longer limit. After `give_up_s` the belt shows as a problem.
The belt is scanned when an award is called off, and a parcel that a scan lacks is not offered.

## Test
`tests/induct/test_every_task_ends.py`, from `test_a_task_ends_though_no_robot_ever_comes` on. `tests/fuzz/test_unfetchable_seeds.py` keeps the two cases, and runs them on until their tasks end.

## Cost
A new reason, setting (`no_robot_s`), field of a station's status (`unfetched`) and metric. A ledger with such an outcome can't be read by an earlier release.
A stop that no robot reports at a dock, and in which no claim is heard, can't be told from a fleet that is gone, so it counts towards the hour.

## What was tried and failed
A wait that any visit renews was not tried, since a robot at a jammed belt would renew it for ever. The fuzzer keeps the shipped hour, so that the new outcome hides no parcel that robots should have fetched.

## Attempt to break it
Cancels, redirects and changes of priority that race with `no_robot`, a drained station, and priority 0 on a belt that is kept full at 9 all gave true answers.
A high priority at another belt did not ([244](244-a-priority-starves-another-belt.md)), nor an emergency stop ([240](240-an-unseen-emergency-stop.md)), a scan at a restart ([242](242-a-scan-misses-a-parcel-at-a-restart.md)) or a resumed loading ([243](243-a-loading-is-resumed-for-ever.md)).
The checker would have excused the first two: it asked only that no robot took a parcel from that belt for an hour.
It now asks more ([281](281-the-checker-excuses-any-no-robot.md)).
