# 14. One robot with a full disk emptied a belt

## How it showed
The robot agreed to each loading, crashed on `Go`, restarted, and agreed to the next. Every parcel read `picked_up`, and none was on a robot.

## Cause
The vehicle promised before it had written anything, and a failed write of its deck ended the process.

## Fix
It writes the hold before it answers `Held`, and refuses if it can't. While its last write has failed it reports that it can't lift, and tries the write again each second.
Such a robot steps off the station's cell, bids for nothing and speaks at no dock. So other robots get the berth, and a parcel that it carries becomes overdue and gets an outcome.
The end of a lift needs no disk. A vehicle whose sensor shows that a lift has failed for 60 s leaves in the same way, until its robot is restarted.

## Test
In `tests/runtime/test_transfers.py`: `test_a_robot_whose_disk_is_full_leaves_its_berth_and_the_parcels_to_others` and `test_a_carrier_whose_disk_stays_full_leaves_the_chute_and_its_task_ends`.
Both fail if the hold is not written first, and both, with the test of a lift that keeps failing, if the robot is not told.

## Cost
One more sync on the vehicle for each transfer. A carrier stops where it is while its disk fails. If a disk fills between the hold and the lift, that one parcel waits for this robot, and ends `unconfirmed` after `give_up_s`.

## What was tried and failed
Only refusing the hold made every answer true, but the robot kept its berth, and a loaded one waited at the chute with no outcome.
Stepping one cell aside made it go to and fro between two stations that lie side by side. It now drives to the nearest cell that has none.

## Attempt to break it
A vehicle without a load sensor whose lift kept failing stayed in its berth. It now gives up after 60 s too, and counts its load as unknown.
A vehicle with a sensor forgot the lift that it gave up, so the parcel was not delivered after it had been mended. It now keeps the hold as unused. Both are in `tests/runtime/test_transfers_with_two_faults.py`.
