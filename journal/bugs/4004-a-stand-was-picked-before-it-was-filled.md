# 4004. A stand was picked before the person could fill it

## Who found it
The tester of transfers.

## How it showed
The manual had the person put a parcel down after its 201. A robot that waited in the berth began its pick 0.1 s after that answer, and got nothing. With `trust_lifts`, every later parcel went down the chute of the one after it, and read `delivered`. With a load sensor, the sound parcel ended `unconfirmed`.

## Cause
Nothing told the station that a parcel had been put down. The test bed's person needed no time.

## Fix
The parcel is put down first, and its submission says so with `placed`. Where an early pick could give a false outcome, which is under the risk `blind-stand`, a stand answers 422 to any other (`BlindStand.takes_only_placed_parcels`). The test bed's person now needs time (`put_s`), and tries the old order first. [The options](../4320-what-a-stand-needs.md) are compared in an entry of their own.

## Test
`test_no_robot_picks_before_the_person_has_put_the_parcel_down` in `tests/sim/test_stands.py`. The test after it shows that the checker sees the bug without the refusal. The tester's script had to be ported, since its person keeps the old order, and now gets 422.

## Cost
Under that risk, a program that feeds a stand has to change, and a stand takes no batch, since a parcel that is refused in the middle would be picked for the next task.
