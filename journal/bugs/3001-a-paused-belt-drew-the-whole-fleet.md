# 3001. A belt in a paused place drew the whole fleet

## How it showed
A simulated site had four robots and two belts, and the place round one belt was paused. One parcel on that belt drew all four robots. Three parcels on the other belt were still there after five minutes. Robots with holds did the same with six parcels.

## Cause
A robot that reaches a paused place counts as halted, and any robot that can drive outbids a halted one. So each robot in turn won the parcel, drove to the place, and stopped there.

## Fix
A robot treats a belt in a paused place as barred, like a silent one. It neither bids there nor stands by for it.

## Test
`test_a_paused_belt_draws_no_robot_away_from_the_others` in `tests/sim/test_paused_places.py`.

## Cost
After the resume, the belt's first parcel waits for a robot's drive. A belt that is only reached through a paused place still draws robots.
