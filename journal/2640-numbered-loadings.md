# 2640. Numbered loadings, and one way back

## The problem
Once a vehicle had said "moved", its loading could not be taken back, since a token, a request for a permit and a rejection named only the task and the robot. Four bugs gave up a sound parcel for that reason: 1494, 1721, 1822 and 1962.

## The options
| the number is | what follows |
| --- | --- |
| `Row.call_offs` | It also rises when a loading is called off before any lift. A station on an old disk could then no longer work out the names that a vehicle has used, which its roll call needs. Tokens on the decks of format 4 would change too. |
| a random salt in the belt's file, as before | The ledger doesn't know it, so it can't turn an old carrier away, and a lost file loses it. |
| a new `Row.loading`, which rises only when the belt withdraws a parcel | Number 0 gives the names and tokens of format 4, so nothing has to be migrated, and an ordinary loading is unchanged. |

We chose the third. The first two were ruled out on paper.

The deck's file keeps the number, since a robot's own disk may lack the token. The ledger refuses only a lower number than its own, because an old ledger may lack the latest loading.
It checks again once the permit is committed, since a mirror may write a permit while the owner writes the withdrawal.

## What has no way back
- **A parcel with a permit.** The row's `picked`, its evidence and its permits would all have to be joined by number, and a chute's doubts and receipts too. So a vehicle with no load sensor waits in its berth while the belt can't be read.
- **A vehicle that shows a load while the belt sees the parcel.** One sensor is wrong, or the load is another parcel. A repeat could send three parcels to the reject lane.
- **A fourth pick.** Otherwise a parcel that no vehicle can lift would hold a first-in, first-out belt up for an hour.

## A person's word
It reuses `skerry stand` and `POST /v1/station/head`. The number that it names is the row's serial plus the loading's number, so a late copy can't count for another loading.
It is asked for only when the vehicle has finished its pick empty. A vehicle that is merely silent could still lift after the person has looked.
