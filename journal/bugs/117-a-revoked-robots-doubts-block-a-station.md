# 117. A robot's doubts blocked a belt or a chute after it had been revoked

## How it showed
On the fake site, a robot agreed to every loading and did none. After it was revoked, the belt still answered 429. Another denied each drop to the stand and then reported it. With the bound lowered to two doubts, the chute took no parcel after that robot was revoked.

## Cause
A loading in doubt kept its place for `give_up_s`, even if its robot could never speak again. An eject station forgets an unloading in doubt only once the ledger has asked about it, and no ledger asks about a task that has ended.

## Fix
A loading whose robot is not in the plan ends `unconfirmed` after 15 s, in which a station with an old plan gets the newer one. An eject station that needs room also forgets the doubts of such a robot.

## Test
The two tests of bug 117 in `tests/runtime/test_transfers_with_two_faults.py`. Both fail without the fix.

## Cost
If a revoked robot has left 256 doubts at one chute, and the oldest one's task is still open, that task can end `carrier_lost` where `unconfirmed` is due. Its ledger must then have been unable to decide it during 255 later unloadings.

## What was tried and failed
Nothing else was tried.

## Attempt to break it
Eighteen runs on the fake site, with room for one parcel and one doubt: a robot died at three moments of a loading or an unloading, either station or none restarted, and the robot was revoked. The next parcel was delivered each time. By reading only: a robot that gets a new key, and is not revoked, leaves its doubts at a chute in place.
