# 1122. With no sensor anywhere, a pick of nothing read `delivered`

## How it showed
The reviewer of the documents found it among the things that no node can know.

## Cause
A vehicle that lifts a parcel and one that lifts nothing send the same signals, if neither it nor the belt nor the chute has a sensor. The rule is to say only what is true in both cases, but the vehicle's word counted.

## Fix
The belt, the vehicle and the chute each say what they have seen, and the task's row keeps that (`model/evidence.py`). The vehicle tells its belt, and tells the ledger again with the request for a permit, in case the belt's station has died.
While `Row.needs_a_sensor` holds, the task does not read `picked_up`, and a lost carrier gives no outcome but `unconfirmed`.

An operator who accepts the risk sets `trust_lifts` in a robot's file. A bench vehicle carries nothing real, so it is trusted, and the README's site works as before.
A parcel that an earlier release had loaded has no such mark, and ends as it would have.

A belt's sensor shows only the pick, since the parcel may then fall off. So the row notes apart what was seen at a chute, and `Row.bears_out_a_drop` alone decides on a delivery, whether a receipt or the robot tells of it.
The first task that ends `unconfirmed` for this reason puts the remedy into the log and into `skerry status`.

## Test
`tests/vehicles/test_what_no_sensor_shows.py` and `tests/transfer/test_what_shows_a_delivery.py`. The fake sites and the simulator set `trust_lifts`, so that their stories about vehicles with no sensor still demand `delivered`.

## Cost
One byte in a row and in four messages, and no further commit. Sites with no sensor on their vehicles or chutes need an upgrade step. Where only the chute has one, a carried parcel reads `waiting` and is never shown as overdue, unless `trust_lifts` is set.

## What was tried and failed
The first fix let any one sensor show a delivery. With only a belt's, a parcel that had fallen off read `delivered`.
Every unloading was made to need a sensor, with no exception. Then the README's first site delivered nothing.
A refusal to load was considered. It would stop a site at its upgrade, and a vehicle that leaves `loads` out while empty can't be told from one with no sensor before its first pick.
