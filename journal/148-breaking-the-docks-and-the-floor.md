# 148. Trying to break the docks and the floor

This was done on real processes, from the user docs, by somebody who had written none of the code.

## What held

- **575 parcels, each with one or two faults** between 0 and 1.2 s into its loading or unloading, on sites of two induct stations, two eject stations and two robots. The vehicles were `bench` ones, and VDA 5050 mocks whose `loads` was true, late by up to 5 s, absent, left out when empty, or always `[]` under `ignore_loads`.
  The faults were a kill, SIGTERM, a pause, a cut, a full disk, a lost disk, a new plan, a drain, a cancel, a redirect and a priority, and at the vehicle a power cut, a failed lift, manual mode, silence and a dead broker.
  The mock's own lifts were the truth, and for a `bench` vehicle its log. There was no second pickup, and no false `picked_up` or `delivered`. 565 were delivered.
  The other ten followed a lost `.deck` file, or a power cut with no load sensor, as docs/hardware.md says. Three of them were followed to their end, which came 290 s after the faults had stopped.
- **Arrows that were turned, removed and added while a vehicle carried.** Each time it got `cancelOrder` and a lawful route. The console draws them.
- **`skerry layout`** on 14 maps, from two cells up. It took 0.9 s of processor time for 100 by 100 cells, 7 s for 500 by 500, and 63 s and 400 MB for 1,500 by 1,500.
- The README in a fresh clone, `skerry status` on a starting, a switched-off and a sound site, and the examples and the plugin of 0.2.0's guide.

## What broke

| find | mend |
| --- | --- |
| A task read `delivered` though its chute's sensor had not seen the parcel. The interlock was right, but the robot's report of its drop reaches the ledger by another way. | While the sensor watches in vain, the eject station doesn't store that report, and tells the ledger that the permit was unused. The task ends `unconfirmed`, or `delivered` if the sensor sees it later. |
| A chassis that called a lift done was believed against its own load sensor. Only the VDA 5050 pilot checked that. | `ChassisVehicle` ends a lift only if the sensor agrees. Otherwise it counts as failing. |
| Between semicolons, a recorded arrival's `1.800` was read as 1.8 s. | It is refused, as `1,800` between tabs was. |
| A VDA 5050 vehicle stood for good after a null in its state, a route that it gave up, or a pick that ended inside the belt. A wrong broker, serial number, map or origin left the log empty. The last will repeated its id. | Each is mended in the pilot or its MQTT client. All were so in 0.2.0 too. |
| The map's reader sniffed for UTF-16, the four readers worded one cause in three ways, and none bounded a file's size. | `model/text_file.py` reads them all, as UTF-8. |
| The changelog had no step for a vehicle's driver, nor for `induct_s` and `induct_m` in a strategy. The docs asked a chassis for `fileno` and `drain`, which nothing calls. | Both say it now. |

The first two showed only with drivers written from the docs, since no shipped gate has a sensor and the emulated sensors never disagree with the vehicle. The second was found by a mistake in that driver: it took `Lift.task` to be empty in a drop, as a comment had suggested.

For the first, the station could also have gone on answering "still unloading". That keeps the robot at the chute for all of its patience, so it was not built.

Bugs 640 to 642 stay open.
