# 4319. Any other chassis still delivered by an empty deck

The fuzzer's new seeds with parcels that fall and stick found it, as with 1200000048. A drop was done with its load still shown, the parcel fell 7 s later, and the task read `delivered`. So it did if the parcel fell just as the drop was ordered.

[The table of sound histories](../4300-a-delivery-needs-a-sound-history.md) is in the VDA 5050 driver, since it needs the action's status. `LoadWatch.watch_the_drop` now keeps the part that any pose shows: the load has to be there as the drop begins, and to go within the sensor's lag of its end. A breach is written into the deck's file, so that a restart doesn't forget it.

The tests are in `tests/transfer/test_unsound_drops.py`. A chassis whose sensor lags by more than it says gets `unconfirmed` at a chute with no sensor.
