# 1101. A parcel that had not come was lifted, and read `delivered`

## How it showed
The testers of the chutes and of the connectors both found it, with no fault. A Modbus belt said that a parcel was still expected. The robot lifted nothing, and the task read `delivered`. On a first-in, first-out belt the next parcel went down the wrong chute.

## Cause
The rule is to act and report on evidence. `is_waiting` gave one False for "it is not there", "no sensor" and "the reading is stale", so no False could forbid a lift.
And a pick that the belt's sensor had not seen counted as soon as its carrier came to a chute.

## Fix
- `is_waiting` has three values. `transfer/evidence.py` makes one *sight* of a station's readings and their age, and says for each whether a lift may begin and whether the vehicle's word counts.
- A `Go` is also the question what became of a hold, so it now says whether it may begin a lift.
- A loading whose parcel the belt lacks is called off after 4 s. The parcel rests for 1 to 8 s, behind those that are there, and is tried again. It is given up only at a fresh sight of its absence, `give_up_s` after the first.
- A pick that the belt's sensor has not seen is noted in its row, which then does not read `picked_up`. Its permit then tells the chute that only a sensor shows a delivery: the chute's, or the vehicle's. The field is last and false by default, so old rows read as before.
- The fuzzer's seeds from 140,000,000 have belts that track their parcels, and parcels that come late or never.

One gap was left, as [bug 1355](1355-evidence-was-lost-with-a-stations-memory.md). If the belt takes the parcel back in the lift, and the station also dies before it has noted that, a mirror permits the unloading on the vehicle's word.
Marking the row with its carrier would close it, and has not been tried: every pick in which the station dies would then need a second sensor.

## Test
`tests/transfer/test_evidence.py`. `tests/fuzz/test_belt_cases.py` plants the bug, and the fuzzer finds it.

## Cost
The vehicle is asked to confirm after the belt is ready and no longer meanwhile, which adds one round trip of the dock link at a belt with a driver. Each try for an absent parcel holds a robot and the belt for 4 s, and takes two commits.

## What was tried and failed
Voiding every unseen pick was considered. It sends a sound parcel to a reject lane whenever a sensor misses it, and a carrier with a short trip gets its permit first.
Presenting an absent parcel to nobody, so as to watch for it with no robot, would let a late vehicle take it.
