# 4051. One wedged parcel put every robot out of service

## Who found it
The tester of transfers.

## How it showed
A parcel was wedged on a controlled belt, so each pick of it failed. The belt withdrew it and offered it to the next robot, first in line. After four minutes all three robots had given up, and the status blamed them.

## Cause
A failed pick was laid only to the robot. The belt counted picks that finished empty, but not those that failed.

## Fix
The belt tells its station when a vehicle has tried a pick and tries no more (`Transfer.FAILED`). The parcel is then kept from that robot for two minutes, and named. Once a second robot has failed, it is diverted, ends `no_robot`, and is named for 15 minutes. The vehicle's end counts its failures by parcel, so one parcel stops no robot.

## Test
`tests/transfer/test_wedged_parcels.py`.

## Cost
Two broken lifts in a row cost a sound parcel. A restart of the station forgets the first failure.

## What else was weighed
To give the parcel up after one robot's failure would let one broken lift cost a sound parcel, since the two look alike. A limit on the number of loadings would do the same whenever the broken robot is always first in the berth.
