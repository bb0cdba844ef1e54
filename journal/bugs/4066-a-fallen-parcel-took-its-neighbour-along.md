# 4066. A parcel that fell off took its neighbour to the reject lane

The tester of connectors found it. One of two parcels fell off, and the other went to a reject lane, although each state showed it in its place with its own barcode.

Any change that no lift explained made the robot forget its whole deck. `deck_checks` now keeps a position whose sensor shows the same unique name as after its pick, unless the deck's file may be old. A name is unique by `unique_load_ids`, or if it is a whole barcode.

`test_a_parcel_that_falls_off_leaves_no_doubt_of_one_whose_name_is_shown` fails without that. A vehicle that names no loads still rejects both, since one may have slid into the other's place.
