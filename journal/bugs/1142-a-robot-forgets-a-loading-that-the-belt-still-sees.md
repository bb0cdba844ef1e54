# 1142. A robot forgot a loading whose parcel the belt still saw

## How it showed
`test_one_of_two_machines_is_killed_and_rejoins` failed in 2 runs of 56, and the reviewer of the design traced it. A machine died after a parcel's carrier was committed and before the lift, and its robot lost its deck's file.
The loading stuck for 270 s, and the task ended `unconfirmed` on its belt. A Modbus belt presents one parcel at a time, so there the whole belt stood.

## Cause
The rule is that every doubt has a way out by evidence. The station could only repeat its `Go`, and a vehicle never answered for a hold that its file lacked, even if the `Go` said that the belt still saw the parcel.
Nor did a `Go` say so once the vehicle had said `Begun`, however long ago.

The fuzzer missed it, since its belts never said that a parcel waits, and the checker excused every loading after a lost deck's file.

## Fix
- A vehicle takes up a hold that it doesn't know if the belt sees the parcel wait, the ticket is fresh and its deck is empty. It writes the hold down first. Carrier and token stay the same, so no second robot is involved.
- A `Go` says that the parcel waits also after a `Begun`, once the sensor has had 10 s to show that lift.
- An emulated belt with a scanner and a gate's sensor sees its parcels wait.
- The checker excuses a forgotten loading, or a restart with no load sensor, only at a belt that the history marks as blind.
  Such belts end a loading whose robot stays away `no_robot`, as real ones do. The checker accepts that on exactly the grounds on which it accepts `unconfirmed`.

## Test
`tests/transfer/test_forgotten_holds.py`, whose eight cases fail without the fix, and `test_a_vehicle_needs_no_record_of_a_loading_whose_parcel_the_belt_sees` for the checker.

## Cost
One more write of the deck's file, after such a loss only. In the test bed, each `Go` takes one more question to the world.

## What was tried and failed
The station at first also counted a parcel as unmoved 10 s after a `Begun` when it gave the loading up. But a vehicle that is paused in its lift may yet finish it, so that task still ends `unconfirmed`.
