# 3482. A vehicle with a scanner stands beside a belt, among others that are mute

Open. It breaks promise 7. No parcel was given up, and no vehicles touched.

## How it showed
Sixteen vehicles with scanners serve one belt on an open grid of 24 by 13 cells. Five of them, drawn anew every 31 s, are mute. With one of five seeds, one vehicle stayed within 3 m of a cell beside the belt for 68 s.

## Cause
It was not traced. It is the same when robots don't pass a silent one in a line.

## Test
`tests/sim/test_mute_vehicles_at_a_belt.py`.
