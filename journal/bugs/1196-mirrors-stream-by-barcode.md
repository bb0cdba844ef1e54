# 1196. Mirrors stream by barcode

## How it showed

The tester of the clients found it. While a station was down, its mirrors streamed its deliveries in the order of their barcodes, and the station later gave another order.

## Cause

All outcomes without a number had one place, so the task's id decided.

## Fix

They come in the order of saving, which is the order in which a sequencer numbers them at its start. A reader that follows live still gets each as it happens.

## Test

`test_early_outcomes_come_in_the_order_that_their_station_will_give_them` in `tests/induct/test_mirrored_outcomes.py`.

## Cost

None.

## What was tried and failed

Nothing.
