# 3003. A belt behind a paused place draws the whole fleet

This bug is open.

## How it showed
A simulated site had three robots that find their own way. An aisle between them and one belt was paused, and that belt had one parcel. All three drove into the aisle, and a parcel on the other belt got no robot. Robots with holds or scanners waited at the edge, and one came back for it.

## Cause
It is that of [3001](3001-a-paused-belt-drew-the-whole-fleet.md): any robot that can drive outbids a halted one. These vehicles stop only once they are inside the place, so they can't turn back.

## Fix
There is none yet. A robot could bar each belt whose shortest way from its own cell crosses a paused place, but it doesn't know which way its vehicle will take.

## Test
`test_a_belt_behind_a_paused_place_draws_no_robot_away_from_the_others` in `tests/sim/test_paused_ways.py`.

## Cost
No parcel is given up, but no belt is served until the resume.
