# 4065. A barcode that was cut short rejected a sound parcel

The tester of connectors found it. A vehicle with `loadIdLen: 20` carried a parcel whose barcode had 22 characters to a reject lane, as a `wrong_parcel`.

The check compared whole names, and never read that limit. It now compares as many characters as the factsheet allows, and only for a vehicle that [is declared to read barcodes](../4301-identity-is-declared.md). That also ends what was left of 2001 and 2711.

The tests are in `tests/transfer/test_barcodes.py`, and `test_the_factsheet_says_how_much_of_a_barcode_is_reported`. Such a match does not count as a proof of identity at a stand.
