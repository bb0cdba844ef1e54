# 2052. One blocked berth starved the other belts

## How it showed
A hub had four belts, 16 mock VDA 5050 vehicles and 900 parcels an hour. A body was put on one belt's berth. Then 10 to 12 vehicles gathered there, and the other three belts delivered 10 parcels in minutes 5 to 8, of about 45. `skerry status` named no blockage.

## Cause
Each of the belt's parcels was listed and won a robot, and claims come before rebalancing. Those parcels were also the oldest on the site, so they won against new ones elsewhere. A robot left after two minutes, and the next took its place.

## Fix
A station counts the time for which an able, running robot is at its dock and nothing is loaded (`rebalancing/blockage.py`). After 40 s it begins a new epoch, lists one parcel, and advertises no arrivals.
So the auction itself picks the one robot that will show when the belt is clear, and robots need no new rule to turn away. The station's `fault` names the place and that robot.

A robot with no radio has no claim, so its wait used not to count. It now counts while the robot has no word of the station.

We also considered an advert that bars the station to all but one named robot. It would have left 16 unclaimed parcels in every node's table, and each change of the named robot would have set off a round of bids and withdrawals.

## Test
`tests/sim/test_who_is_served.py` blocks one of two belts on a floor with four solid robots. The open belt delivered 4 of its 10 parcels, and now delivers all. `tests/sim/test_a_fault_stays_where_it_is.py` has the rest.

## Cost
A blocked belt keeps one robot. Once it is clear, its second parcel waits for a robot's drive. A belt that accepts each order to load and then calls it off is not counted as blocked, so only the robots' own two minutes apply there.

On one seed of sort-peak.toml, the busiest belt was blocked for four minutes. The other belts' p99 was 16.3 s, against 18.9 s in a fork of the same run with no fault. Once clear, the belt loaded its first parcel after 2 s, and the next ones about every 5 s.
That run had trial settings for the reach of adverts and for advice. The hub of 16 vehicles now keeps about three near the blocked belt, and the other belts stay empty.
