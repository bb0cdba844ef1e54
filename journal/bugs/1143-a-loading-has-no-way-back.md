# 1143. A loading had no way back to the queue

## How it showed
The reviewer of the design killed a robot and its station after a parcel's carrier was committed. The robot stayed down. The Modbus belt stood for 270 s beside an idle robot, the task ended `no_robot`, and `skerry status` said that nothing was wrong.

## Cause
The rule is that every doubt has a way out by evidence. Once a vehicle may have been told to lift, its loading could end only by its word or by giving up.

## Fix
A belt that sees its parcel and can withdraw it takes the loading from a vehicle that has given no sign of a lift for 13 s and a lift's time. The ledger then commits a call-off, and the parcel is offered anew.
The old vehicle may still lift. `transfer/withdrawal.py` has the three rules that keep the parcel from it: the sensor is read again after the withdrawal, the belt has one berth, and a robot that was interrupted in a pick asks its station before it goes on.
They were modelled first. The model explores every interleaving, and finds the parcel on the wrong vehicle if any one rule is left out.

A station's health names a loading that is 10 s late. With two berths, or no sensor, the wait stays.

## Test
`tests/transfer/test_withdrawal_model.py`. `tests/transfer/test_restarts_in_a_loading.py` has the table of docs/hardware.md, with 192 cases, and robots that return at each moment of a withdrawal. `test_status_names_a_loading_that_is_stuck`.

## Cost
Nothing without a fault. A vehicle with no load sensor that restarts in a pick, and finds its station down for 60 s, now goes to a reject lane, where it used to go on.

## What was tried and failed
Letting an interrupted pick go on only at a fresh `Go` was considered. A station whose sensor has seen the pick sends no more, so sound parcels would have been rejected.
