# 3003. A belt behind a paused place draws the whole fleet

## How it showed
A simulated site had three robots that find their own way. An aisle between them and one belt was paused, and that belt had one parcel. All three drove into the aisle, and a parcel on the other belt got no robot. Robots with holds or scanners waited at the edge, and one came back for it.

## Cause
It is that of [3001](3001-a-paused-belt-drew-the-whole-fleet.md): any robot that can drive outbids a halted one. These vehicles stop only once they are inside the place, so they can't turn back.

## Fix
That of [3000](3000-a-distant-pause-used-up-the-fleet.md): a robot whose shortest way crosses a paused place waits near a belt that it can reach, and doesn't count as halted.

## Test
`test_a_belt_behind_a_paused_place_draws_no_robot_away_from_the_others` in `tests/sim/test_paused_ways.py`.

## Cost
The shortest way is only a guess at the one that the vehicle will take.
