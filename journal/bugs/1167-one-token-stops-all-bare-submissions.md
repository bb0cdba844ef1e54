# 1167. One token stops all bare submissions

## How it showed

[Bug 140](140-refusals-overflow.md) admitted it. With over 65,536 refusals in ten minutes, one token made every client's bare submissions get 428.

## Cause

All clients shared the table of refusals, and its overflow counts as a refusal of every barcode.

## Fix

The last eighth of the table is for clients that hold at most 1,024 of its entries. Any other gets 503 with that reason, which promises nothing and so needs no entry. Each mirror counts as one client, for the 404s that it passes on.

## Test

`tests/induct/test_flood_of_refusals.py`.

## Cost

A name for each entry, in memory only. So a flood gains 1,024 entries with each restart of the station, and several tokens together can still fill the table.

## What was tried and failed

Nothing.
