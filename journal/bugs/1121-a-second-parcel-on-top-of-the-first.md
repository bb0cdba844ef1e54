# 1121. A vehicle took a second parcel on top of the first

## How it showed
The reviewer of the documents found it among the things that no node can know. A load sensor that had been sound says "empty" under a load, or a drop at the reject lane fails for 60 s, and the vehicle goes to work.

## Cause
No timer, restart or unproven sensor may turn "unknown" into "clear". A drop at a reject lane counted as done after 60 s, and a restart counted as a person's word.

## Fix
A parcel that the sensor loses with no drop has *vanished*, which the deck's file notes until a drop has finished. A vehicle whose sensor has not proved itself has to finish a drop too.
One that can't is out of service, also after a restart. A person gives it a box to drop, which is evidence that needs no new command.

A sensor that has proved itself, or that `load_sensor` vouches for, is still believed if no file speaks against it.

## Test
`tests/vehicles/test_what_no_sensor_shows.py`. Two tests in `tests/vehicles/test_habits_on_a_site.py` had demanded that such a vehicle work after a minute, or after a restart. They now demand that it waits, and works after the remedy.

## Cost
A trip to a reject lane whenever a person takes a parcel off. A vehicle that can't drop nothing then needs a person, and needs `load_sensor` for its first start.

## What was tried and failed
The first fix took a restart for a person's word, but a robot also restarts by itself.
