# 4302. Mishaps on the fuzzer's decks

## The problem
In the fuzzer's world a parcel left a deck only by a drop, and always by that. So it could not find bugs 4001 to 4003.

## What the world does now
In the seeds from 1,200,000,000 on, a load falls at any time, stays on through a drop that finishes, or brings the next parcel with it. The mishaps come on top of the faults that aim at transfers.

A struck parcel can't be delivered as promised. Its task still has to end once, and may read `delivered` only if it was. Every other parcel is judged as ever.

## What it found
- With the fix of 4003 taken out, a seed sends the old parcel down the next chute. `tests/fuzz/test_deck_cases.py` keeps that.
- 6 of the first 60 seeds gave a false `delivered` after the fixes of 4001 and 4002. Those were in the VDA 5050 driver, which the fuzzer doesn't run, and any other chassis still had the bug ([4319](bugs/4319-other-chassis-delivered-by-an-empty-deck.md)). 70 fresh seeds after that fix gave none.
- The checker kept only the first 20 breaches of each promise, and the fuzzer set its excused ones aside afterwards. So those could have hidden another. It now keeps 1,000.

## What was left out
Some of those six seeds had histories that no sensor can tell from a delivery. A load stuck, and fell within the sensor's lag, at a chute with no sensor. In another seed one of two parcels on each other stayed, and the chute counted the other. The world draws neither now, and the known issues list both.

Seed 1200000063 still gives a false `delivered`. Its parcel falls in a drop, and the chute's station crashes in that drop and comes back on a backup. Only the vehicle's word is then left, as at a chute with no sensor (bug 1926). Nothing excuses that seed.

My first version gave a second robot a parcel that had left with another, since the world lets a pick at a plain belt get what was ordered. That was the world's mistake, and such a pick now gets nothing.

The VDA 5050 driver is still tested only by its own model of a deck ([4300](4300-a-delivery-needs-a-sound-history.md)).
