# 1121. A vehicle took a second parcel on top of the first

## How it showed
The reviewer of the documents found it among the things that no node can know. A load sensor that had been sound says "empty" under a load, or a drop at the reject lane fails for 60 s, and the vehicle goes to work.

## Cause
No timer or sensor may turn "unknown" into "clear" if the robot has evidence against that. Its file said that a parcel was aboard, and that no drop had taken it.

## Fix
A parcel that the sensor loses with no drop has *vanished*, which the deck's file notes. The vehicle then has to finish a drop at a reject lane, whatever its sensor says.
If it can't, it is out of service until a person has cleared its deck and restarted its robot.

**A part stays open.** If the robot has lost its files too, or restarts by itself after giving up, it has no such evidence. It then looks like a new vehicle that can't drop nothing.

## Test
`test_a_sensor_that_was_sound_and_dies_in_a_power_cut_hides_a_load_that_is_never_called_delivered` now requires the parcel to be in the reject lane. `test_one_whose_parcel_has_vanished_and_that_cannot_drop_waits_for_a_person`.
`tests/vehicles/test_what_no_sensor_shows.py` shows the open part.

## Cost
A trip to a reject lane whenever a person takes a parcel off. A vehicle that can't drop nothing then needs a restart.

## What was tried and failed
The open part was not tried. Refusing there would keep every such vehicle out of service after each power cut, and needs a command by which a person confirms a deck.
