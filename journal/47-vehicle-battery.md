# A real vehicle's battery

**The problem.** The VDA 5050 adapter ignored `batteryState`. vda-5050-lib's virtual vehicle, started at 3%, took a parcel and
stopped with it on the way.

**To stand on a charger is to charge.** The emulated vehicle has no order for charging, and I kept the port that way. The
adapter compares what is wanted with the vehicle's latest state, as it does for driving: on a charger and not full, it sends
`startCharging`; charging and wanted elsewhere, `stopCharging`. The other choice was a `startCharging` on the last node of the
order. That needs a second path for a vehicle that is there already, and for a charge that broke off. Comparing states needs
neither, and a restarted robot finds its vehicle charging and carries on.

**What the third party's vehicle taught us.**
- It refuses orders while it charges, and stands still if charging starts in mid-order. So no order goes out while either
  action is running, and `stopCharging` is sent whenever a charging vehicle should be elsewhere, busy or not.
- I first sent both actions with `blockingType` `HARD`, which seemed right for something that needs a standing vehicle. The
  library then queued our `stateRequest`s behind the action, and crashed with a `TypeError` when it ended. Even a sound vehicle
  would have fallen silent for the 10 s of plugging in, and counted as halted. They are `NONE` now. My unit tests had passed.
- It stops at 1%, not at 0. So `empty_percent` says where a vehicle stops, and the robot sees only the charge that it can use.

**The test** (`tests/site/test_agv.py`) starts that vehicle with 8 m of range, and a parcel waiting that needs 15 m. It drives to
the charger, leaves at 58%, and delivers. With `[equipment.battery]` left out, the same test fails in the old way, which is why
a robot now warns of that at its start.

**Not solved.** A vehicle that can't get onto a charger because another stands there looks as if it were still driving. VDA 5050
has no word for it. Only a charger that is reached and gives nothing is reported as taken.
