# 121. `carrier_lost` never rests on a robot's word

## The problem
[Bug 341](bugs/341-a-false-rejection-after-a-crash.md): an eject station crashes as it takes a parcel, and a captured robot says that it used the reject lane. The task ended `carrier_lost`, which is final and was false.
That entry shows that an honest and a captured robot can't be told apart. So the choice is between a vague answer for the first and a false one for the second.

## A second way to the same answer
A test of the other thing that such a robot can say failed too. `Arrived` had a field by which the robot swore that the parcel was aboard after the station's restart, and the station then counted all earlier permits as unused.
Mending only `Rejected`, as first planned, would have left that.

## Options
| option | result |
|---|---|
| Believe the robot unless it has been revoked | Not built. It mends neither lie, since a robot is revoked only after it has done harm. |
| Ignore `Rejected` only | Not built. It leaves the second lie. |
| Believe neither (chosen) | Both pass. The robot's oath, the station's stored list of its incarnations (one sync at each start) and the trip to report a rejection are gone. |

## The cost
A parcel that is really lost, after its eject station crashed while it held a permit, reads `unconfirmed`. A person then looks in the chute too. The checker accepts that only if the crash came in the act, and the carrier then stopped or used the reject lane.

## What failed
With the oath gone, a story in which the eject station restarts six times during a split ended `unconfirmed`. The store kept the unused permits of only four incarnations, by lowest number, and the oath had hidden that. It now keeps the latest twelve.
