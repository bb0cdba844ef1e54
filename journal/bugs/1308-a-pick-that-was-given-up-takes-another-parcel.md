# 1308. A pick that was given up took another robot's parcel

## How it showed
The tester of the core killed a robot in a pick at a belt with two berths, and started it after its task had ended. It took the parcel that was presented to the other berth, and tasks read `delivered` falsely.

## Cause
The rule is that an order is carried out in its place, or not at all. A vehicle with no load sensor went on with the lift in its file, however old.

## Fix
At a belt that may move on to another parcel, a robot asks its station before it goes on with a pick: after a restart or a pause, and again and again in a pick that takes long, as in an emergency stop.
It is the question of [1143](1143-a-loading-has-no-way-back.md). A vehicle that lifts by itself long after its robot has died can still do this at a belt with two berths, which is bug 1356.

## Test
`test_a_pick_that_was_given_up_takes_no_parcel_from_the_other_berth`.

## Cost
That of 1143.

## What was tried and failed
At first a robot whose sensor showed that the pick was made asked again at once, and so spun in the berth for as long as its station did not agree. The fuzzer found that, with seed 140002001.
