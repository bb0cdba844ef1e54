# 291. Lifts of vehicles that forget their orders

## The problem
A robot proves that its deck's file is current by the id of the last lift, which ends every `orderId`. gpue/vda5050-sim clears that id at a cancel, and a robot's last will is a cancel. So each kill of its robot would have sent the parcel to a reject lane.
And a vehicle that forgets a finished order looks like one that never got it, so its pick would have been ordered again.

## Where else the last lift could be kept
| option | why not |
| --- | --- |
| `loadId` in the pick | A vehicle with a scanner may compare it with the parcel. |
| `startPause` as the last will | A vehicle that is resumed would carry out a dead robot's order. |
| node ids | A layout's are fixed. |
| a retained message | The broker's disk may be as old as the robot's. |
| the ids of `stateRequest`s | Chosen. The vehicle lists them until its next order or a clear, and loses them with its power. |

They count only if all agree, and if the vehicle lists a new request too, since a full list may lack the latest. One is sent just before each lift's order and one just after it, because in version 2 the order wipes the first. With only the first, 6 of 16 stories of a kill in a lift lost their parcel.
In version 3 the earlier ones are cleared along with the order. That was first left to the next state, and a kill 0.4 s into a drop then sent a parcel of the real peer to the reject lane.

## When a lift is ordered again
`runtime/drivers/vda5050/lifts.py` has the table. Every state is read, and not only the latest, so a `FINISHED` that is said once counts. An action that is gone without a word counts as finished, and never as failed.
After a restart, a cancel or a broken link, only the load sensor can say that nothing has moved. It is believed only if it has shown the last lift within 3 s and has ever shown a load, which is kept on the disk.

That costs one thing. A sound vehicle that restarts in its very first pick now ends that task `unconfirmed`, unless `load_sensor` is set. It sends the same states as one that always says `loads: []` and has picked.

## What failed
With a sensor that lags for 100 s, a robot that was killed just after a pick took it for undone, and the station loaded a second parcel on top. The lift in the deck's file is now weighed at the start like any other,
and a sensor that is not trusted no longer spares the vehicle its drop at the reject lane.

Random mixes of three habits and five faults then found more of that kind. With a slow or dead sensor, 9 of about 80 gave a second load or a false `picked_up`, all because a robot that distrusted its deck's file believed the sensor's "empty".
Such a vehicle now visits the reject lane. And a load that appears before the pick has been taken up no longer counts as that pick.

## What is left
Bug 930: a vehicle with a slow or dead sensor, and no `ignore_loads`, passes for new and empty if it forgets its pick and its robot's disk goes back too. Of 300 further mixes, 13 gave a second load, each with such a sensor and a restored disk.
Sending every new vehicle to a reject lane would mend it, but would strand those that can't drop nothing. One more mix repeated a drop, since a lag that fell into a broken link had passed for promptness. That is mended.
A sensor that has always been prompt, and is slow for the first time in just the lift that the vehicle forgets, is believed. So is `FAILED` for a pick that has moved the parcel.
