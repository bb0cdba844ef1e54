# 4301. A parcel's identity is declared and matched, and never guessed

## The problem
A VDA 5050 `loadId` may be a barcode or the vehicle's own number. Skerry guessed which, from digests of the belt's other barcodes, from what the vehicle had reported before, and from the ledger. Each guess had a hole ([2001](bugs/2001-the-default-belt-presents-no-chosen-parcel.md), 2711), and the guessing also rejected sound parcels (4065).

## Options
| option | result |
| --- | --- |
| Guess better. | A stray parcel and a vehicle's own number can be the same text, so no guess is right for both. |
| Treat every `loadId` as a barcode. | A vehicle that numbers its loads would reject every parcel. |
| The robot's file says so (chosen). | One comparison, in `LoadWatch.check_the_barcodes`, replaces `transfer/barcodes.py`, a field in each of four messages, and a quorum read. |

## The rule
With `load_id_is_barcode`, a finished pick waits up to 5 s in the berth for the barcode. If the name is then missing or different, the pick is *mistaken*: the task never reads `picked_up`, and the load goes to a reject lane. A later change of name does the same. A blind stand's sensor shows no pickup before the vehicle has spoken.

A vehicle that cuts barcodes to its `loadIdLen` is compared that far. Two parcels may share so long a prefix, so `Ready.identifies` tells the station that such a match is no proof.

## Cost
A vehicle without the setting has no check at all. A label that can't be read costs 5 s, a trip to a reject lane, and an `unconfirmed` task.
