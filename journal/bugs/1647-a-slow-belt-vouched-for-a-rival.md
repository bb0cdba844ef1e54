# 1647. A belt with a slow sensor vouched for a rival

## How it showed
The tester of the transfer fixes repeated [1642](1642-a-rival-delivered-the-next-parcel-as-its-own.md) with a belt that shows a pick 1 s late. The rival asked within that second, and delivered the wrong parcel.

## Cause
A loading in doubt shows nothing yet. The belt answered while its sensor still said that the other parcel waited.

## Fix
It answers a rival only while no loading is in doubt, and begins none while the rival waits. A robot also forgets the answer if it loses touch with its vehicle again.

## Test
`test_nor_if_the_belt_shows_the_other_pick_late`.

## Cost
The belt rests for up to 1 s when a rival returns.

## What was tried and failed
Nothing failed.
