# 231. A turn costs the robots behind as well

## The problem
solid-overload delivered 84% of the ghosts' figure. A round trip had 10.3 turns. A robot that turns holds its cell for 3.2 s in place of 1.9 s, which the router did not count.

## Method
As in [206](206-where-a-trip-loses-time.md), with one or two seeds. The figure is the seconds that a round trip loses against a ghost's. It varies by about 0.5 s on Hallbrook and 1 s on the sorter, far less than deliveries do. Each row adds to the last that was kept.

| change | solid-overload | sorter | kept |
| --- | --- | --- | --- |
| before | 25.4 | 37.0 | |
| No toll on parking cells, so that robots reach a chute along its shelf | 24.5 | | until a robot meets a parked one |
| Turns cost twice their time | 23.4 | | yes |
| A robot that finds the berth taken tries the third place, and not the tail | 22.6 | 35.3 | yes |
| A standing robot costs 3 + 6t s, not 1 + 3t | 21.9 | 34.2 | as 3 + 5t |
| Random tolls of up to 3, or 1, in place of 7 | 22.2, 21.4 | 32.4, 33.3 | up to 2 |
| Planning again after 0.25 s, not 0.6 (without the last row) | 21.8 | 32.9 | yes |

These gained nothing on both floors: turns at 3.5 times (23.0 and 35.8, against 22.6 and 35.3), never driving straight into a berth (23.4 and 37.4), doubled guidance, and a made-up load that returns to nearer belts.
Cheap driving against lanes gained 0.6 s on Hallbrook and lost 2.2 s on the sorter.

About 15 s on Hallbrook are still lost to other robots, mostly at crossings and behind turns. A robot that sees one cell can't avoid those, so central PIBT's figures stay out of reach.
