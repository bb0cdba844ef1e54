# 353. A cut during a lift gave the parcel up while its ledger couldn't commit

## How it showed
A tester found it on real processes. A station's cable, which also carries the stand-in dock link, was out for over `give_up_s` from the middle of a lift. At the heal the task read `unconfirmed`, and its carrier could reject the parcel.

## Cause
The wait for the vehicle's word counted all time, even while the station itself could hear nobody.

## Fix
It counts only while the ledger can commit. A site's only induct station always can, so time in which it has heard no station for 24 s counts as put off, up to `standstill_max_s`. The waits are summed, so frequent cuts don't keep a doubt open.

## Test
`test_a_cable_that_is_pulled_during_a_lift_gives_no_parcel_up` in `tests/runtime/test_held_loadings.py`, at 1, 2, 3 and 6 stations, and the two after it. The tester's script passes.

## Cost
If the vehicle is really gone, its task ends up to `give_up_s` after the heal, and not at the heal. A lone station whose cable is out for longer than `standstill_max_s` and `give_up_s` together still gives the loading up.

## What was tried and failed
Nothing.

## Attempt to break it
A second tester read the fix, and ran the first tester's script again. Nothing was found.
