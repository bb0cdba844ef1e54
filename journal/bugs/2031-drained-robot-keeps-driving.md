# 2031. A drained robot keeps driving into the belts' lines (fixed)

## How it showed
Three of eight VDA 5050 vehicles were drained. In the fifth minute each still drove 25 to 47 m, so nobody could service them.

## Cause
Only a dock could tell a robot that it was wanted again. So a drained robot parked for 30 s, queued for a berth, asked, and parked again.

## Fix
A serving station answers each status report of a drained robot by radio, as advice with no goal. A robot that has had an answer at a dock rests until 30 s after the last such word.
Silence could hide an undoing, so a robot that hears nothing asks at a dock as before. That is also what it does under a strategy that relays no reports.

## What was rejected
- Parking for good, until a radio message wakes it: a robot that is out of range would never work again.
- Longer and longer rests: the robot would still set off under a mechanic's hands, and an undoing would take as long.
- A count of undoings in each station's advert: putting one robot back would move all the others.

## Test
`tests/sim/test_resting_robots.py`, with solid robots and with a swap time, and also with no radio and with a station that dies.

## Cost
Each drained robot causes an advert of 10 bytes every 6 s. It replaces the station's last advice, which a robot may then miss. Nothing changes while no robot is drained.
