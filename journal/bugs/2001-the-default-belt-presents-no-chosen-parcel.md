# 2001. With the default belt, real vehicles took parcels to the wrong chutes

## How it showed
On a site as `skerry init` writes it, with only `[vehicle]` replaced, four parcels stood in the order of saving, and the last had a priority. All four read `delivered`, each in another's chute. The vehicle had reported their barcodes.

## Cause
The default belt counted as presenting any parcel, but it has no driver, and a pick gets the parcel in front. Nothing compared a `loadId` with the label.

## Fix
Once a site is [known to be real](../2160-stand-ins-and-real-hardware.md), a belt is first-in, first-out if it has no driver, if its driver has no `open`, or if that scans a head.

A pick's `Go` lists digests of the belt's other barcodes. A `loadId` among those marks the pick as mistaken. So does any other name at the chute, if the vehicle has been reporting barcodes.
The vehicle then makes no drop into a chute, the ledger grants no permit, and the task ends `unconfirmed`. Numbers of up to three digits never count as barcodes, since a vehicle may count its loads.

## Test
`tests/runtime/test_stand_ins.py` and `tests/transfer/test_barcodes.py`.

## Cost
On such a belt a priority lets no parcel overtake, and a cancel stops the stand until a person names its head. A `Go` grows by 4 bytes a parcel, and by 512 at most.
A vehicle that goes over from barcodes to its own numbers rejects one parcel. A parcel with no task goes unnoticed if it is the first that a robot carries after its start.

## What was tried and failed
The wrong parcel first lost its label at once. If its barcode came late, the ledger never heard of the mistake, and the task would have ended `carrier_lost` with its own parcel on the belt.
