# 2028. In version 3.0.1, a reject lacked its load handling device

## How it showed
On real processes, a vehicle with two decks failed each drop at a reject lane, and so never began work.

## Cause
A reject keeps only those of the layout's parameters that describe the load. Version 3.0.1 has renamed `lhd` to `loadHandlingDevice`, which was not among them. A factsheet that listed only the other name than the layout's also took the parameter out of every lift.

## Fix
Both names are kept. If the factsheet lists a lift's parameters, the device is sent under the name that it lists.

## Test
`test_each_drop_names_the_load_handling_device_as_the_vehicle_does` fails without the fix.

## Cost
None.
