# 213. Holding the fleet's charge, and a guard that counts the line

The *model* is that of [212](212-where-the-long-waits-come-from.md).

## Why solid fleets ran down
On narrows.toml the mean charge fell by 8 points. The work there takes out what 15 chargers put back, and 6 were in use. There were three causes.

- The price of charging depended only on the robot's own charge, so it rose by a quarter while the fleet lost 8 points.
- The chargers are all in one room, and a charger's worth is discounted for the drive to it.
- A robot with a claim never weighed a charger, and in a busy fleet most have one.

Now stations measure the fleet's fall and raise the price, as central does ([62](62-central-charges.md)), and a robot that is still far from its dock may give up a claim for a charger.
The doubled price for solid robots is gone. In the model the rising price alone took narrows from -7.2 to -0.2 points, and solid-peak from -3.5 to -0.5.
**That costs waiting,** which had been bought with charge: the p99 went from 16 to 28 s on narrows, and from 21 to 29 s on solid-peak.

We considered two ways that need no byte in the intent. Each robot could defend its own level, but its turns on a charger swing that by 10 points, ten times what is to be held.
Or stations could count the robots on chargers against the data sheet, but an error in the sheet would then never be corrected.

A slower discount for chargers, as central has, at first made robots hop from one charger to the next, 3.8 times a second: a free one has a bonus, and a robot's own had none. A robot on a charger now weighs no other.
After that, the discount's length made no difference.

## Why a flat fleet waited
On flat-fleet.toml, seed 12500, 60 robots stood in the docks' lines in the first two minutes, barely above the guard, while half the chargers were free. Then they fell below it together, and 98 of 130 were recharging at once.

| model, 40 seeds, each by itself | p99 |
| --- | --- |
| no change | 71 s |
| **the guard counts the wait that the robot expects in its dock's line** | **56** |
| a robot that is nearly at the guard recharges if its dock is worth little | 57 |
| **a charger's queue is worked out from each robot's charge and time of arrival** | 68, with a third of the changes of target |
| a slower discount for chargers | 70 |
| counting recharging robots as their station's supply | 69 |
| a dearer empty drive | 93 |
| recharging only when no dock at all would pass, as central does (other settings) | 110, against 98 |

With the wait counted, a turn need not end a whole allowance above the guard. Half of one gave 53 s against 65 s. Central shares that margin.

The simulator then showed two faults that the model lacked.

- The price grew by e for each 0.4 points, whatever the battery. With flat-fleet's small one it soared, and robots that could still have done an errand went to charge.
  It now grows by e for 22 s of work. That took seeds 12550 to 12552 from 47, 119 and 76 s to 21, 101 and 55 s. Central gave 22, 78 and 54 s.
- An idle robot recharged for any far parcel that had waited 20 s, even if another was fetching it. On seed 12553 that sent 35 robots from their docks within half a minute. Without it the p99 fell from 84 to 28 s, and central gave 23 s.

On narrows.toml, seed 12550, the fleet's charge now falls by 0.6 points, as the ghosts' does, and ends 0.8 points below theirs.
