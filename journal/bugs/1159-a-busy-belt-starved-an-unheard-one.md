# 1159. A busy belt starved one that was out of radio reach

## How it showed
The tester of the floor gave one robot a backlog for a chute 7 m from its belt, and one task at a belt 37 m away. Nobody came for that task in 620 s.

## Cause
The rule is that no parcel is passed by for ever, so every round of work must have a moment in which the robot may go to look.
A robot that is within 9 s of its claim keeps it, so that it doesn't turn away in front of a dock. That also held while it was still loaded, and on very short trips it was never further away.

## Fix
The exception now covers only a robot that has set out empty. One that has just delivered always weighs a search (`Planner._look_round`).

## Test
`tests/sim/test_no_belt_starves.py`. Its short trips fail without the fix.

## Cost
A robot on short trips now leaves its belt for an unheard station, as often as one on longer trips always did. That is about once in four minutes for each such station.
